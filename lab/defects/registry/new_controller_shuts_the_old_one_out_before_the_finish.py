"""Until `upgrade finish`, a controller can go back to the last release, and older controllers share the registry.

The new one stores fields that the last release refuses: when a disk is recovered from a stale copy. With the argument `waive`, both hosts of a
move are waived instead. With `delete`, a disk is deleted after its owner was waived. The control gives none of these orders."""
from rigs import core_rig
from rigs.core_rig import *
from rigs.releases import previous_binary

OLD, NEW = previous_binary(), BIN
ash, birch = (Host(name, '--reserve 8M', binary=OLD) for name in ('ash', 'birch'))
core_rig.BIN = OLD; controller = start()
tw('disk create db --size 4M --host ash'); h = ash.connect('db'); fill(h, 4); h.shutdown()
if 'waive' in sys.argv:
    move = tw('move start db --to birch --hold')['id']; await_('the move', lambda: tw(f'move show {move}')['state'] == 'ready')
elif 'delete' not in sys.argv: tw('move start db --to birch --wait')
controller.kill(); core_rig.BIN = NEW
if 'waive' in sys.argv or 'delete' in sys.argv:
    ash.kill(); birch.kill(); controller.boot(); await_('the controller', lambda: show('db')); time.sleep(8)
    if not IS_CONTROL: tw('host waive ash birch'); time.sleep(3)
    if not IS_CONTROL and 'delete' in sys.argv: tw('disk delete db')
else:
    controller.boot(); await_('the disk', lambda: show('db')['serving']); time.sleep(2)
    if not IS_CONTROL: tw('disk recover db --as db-2 --from ash')
assert tw('upgrade status')['cluster_version'] == 12
controller.kill(); core_rig.BIN = OLD; controller.boot()
until(lambda: controller.p.poll() is not None or run('disk list', 3).returncode == 0, 20); time.sleep(2)
verdict(controller.p.poll() is not None, f'the older controller cannot start: {log("ctl").splitlines()[-1]}', 'the older controller serves')
