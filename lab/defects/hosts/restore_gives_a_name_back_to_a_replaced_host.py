"""ash dies, and a new machine is installed under its name. The registry is then restored from a backup that is older than that, and the old machine
is powered on again. It is the ash that the registry knows, so the new ash's agent stops, and its guest loses its disk.
With the argument `removed` there is no restore. `host remove` has made the registry forget the old machine, which takes the name while the new one is paused."""
import os, signal, sys
from rigs.loopback import *
def start(data, n):
    agents['ash'] = dict(n=n, p=spawn([BIN, 'agent', '--name', 'ash', '--rack', 'rash', '--data', f'{ROOT}/{data}', '--listen', f'{IP}:750{n}', '--nbd', f'{IP}:760{n}'], data))
    return agents['ash']['p']
start_controller(); start('old-ash', 1); hosts_up('ash'); backup = back_up(); kill('ash')
def await_down(): assert until(lambda: not tw('host list')[0]['up'], 20)
await_down()
if 'removed' in sys.argv: tw('host remove ash')
new = start('new-ash', 2); hosts_up('ash')
tw('disk create db --size 16M --host ash'); guest = connect('ash', 'db'); assert writes(guest, OLD)
if 'removed' in sys.argv:
    new.send_signal(signal.SIGSTOP); await_down(); start('old-ash', 1); until(lambda: tw('host list')[0]['up'], 10); new.send_signal(signal.SIGCONT)
else: restore(backup); start('old-ash', 1); start_controller(); hosts_up('ash')
until(lambda: new.poll() is not None, 10)
is_defective = not writes(guest, NEW)
print(f'DEFECT: the agent of the new machine has exited with {new.poll()}, and its guest cannot write' if is_defective else 'ok: the guest carries on')
sys.exit(int(is_defective))
