"""A host dies just as `disk create` places a disk on it, and stays down. The controller restarts while the command waits.
The command must end (P86), as it does within seconds if the controller keeps running.

    back      the host's agent starts again at once, so that the disk is reported missing
    control   the controller does not restart"""
from rigs.core_rig import *

PATIENCE = int(os.environ.get('PATIENCE', 130))
ash, birch = Host('ash', size='100M'), Host('birch', size='100M'); controller = start()
tw('disk create first --size 1M --host ash'); ash.kill()
command = spawn([BIN, *['disk', 'create', 'db', '--size', '1M', '--host', 'ash']], 'command'); began = time.time()
await_('the order', lambda: show('db'), 10); time.sleep(0.5); assert command.poll() is None, 'the command has ended already'
if not IS_CONTROL: controller.kill(); time.sleep(1); controller.boot()
if 'back' in sys.argv: ash.boot()
has_ended = until(lambda: command.poll() is not None, PATIENCE); said = log('command').strip()
verdict(not has_ended, f'`disk create` still waits after {PATIENCE} s, and has printed {said or "nothing"}. The alerts are {alerts()}', f'the command exits {command.poll()} after {time.time() - began:.0f} s: {said}')
