"""The registry is backed up while a disk is being created, so that its record has no epoch yet. A disk from a template or a qcow2 image
stays like that for as long as it is filled. The disk is later moved from ash to birch. The registry is restored while birch is down,
and the operator gives the command that the alert names. The roll call then panics. The waiver is stored, so every controller that is
started panics again, and no disk of the cluster can be moved, promoted or attached."""
from rigs.loopback import *
begin('ash', 'birch', 'cedar')
relays['ash'].cut(); creating = spawn([BIN, *'disk create db --size 16M --host ash'.split()], 'create')
time.sleep(1); backup = back_up(); relays['ash'].release(); assert creating.wait() == 0
tw('move start db --to birch --wait'); assert writes(connect('birch', 'db'), NEW)
kill('birch'); restore(backup); start_controller()
def command(): return [a['command'] for a in tw('alerts') if a['kind'] == 'disk_waiting']
assert until(command, 30); print(command()[0]); run(command()[0].removeprefix('tidewater '))

exits = []
for _ in range(3):
    if not until(lambda: controller_process().poll() is not None, 10): break
    exits.append(controller_process().returncode); start_controller()
if exits or 'panicked' in log('ctl'):
    lines = log('ctl').splitlines(); panic = next(' '.join(lines[n:n + 2]) for n, line in enumerate(lines) if 'panicked' in line)
    verdict(True, f'the controller ended {len(exits)} times in a row, with {exits}: {panic}', '')
start_agent('birch'); hosts_up('birch')
is_served = until(lambda: reads(connect('birch', 'follow/db')) == NEW, 20, 0.5)
verdict(not is_served, f'its owner is back, and the disk is not served. Disks: {[d["name"] for d in tw("disk list")]}; alerts {alerts()}', 'the disk is served')
