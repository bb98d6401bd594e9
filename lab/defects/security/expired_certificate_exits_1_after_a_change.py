"""A command exits 1, which says that nothing has changed, although its change is carried out (P18, P84).

An operator has a short-lived certificate, which expires while `move start --wait` or `disk create --from` runs. The controller is then restarted.
The command's next connection is turned down, and that counts as a refusal of the whole command. The move completes, or the disk is made.
`create` plays the second command. With `control`, the certificate lasts."""
import os, subprocess as sp, sys, time
from rigs import tlsrig, rig
from rigs.tlsrig import BIN, CA, ROOT, controllers, tw, until, verdict

tlsrig.start(count=2)
tw('disk create db --size 32M --host ash')
guest = tlsrig.guest('ash', 'db', tlsrig.issue('guest', 'db'))
for n in range(32): guest.pwrite(os.urandom(1 << 20), n << 20)
guest.flush(); guest.shutdown(); tw('rack set rash --uplink 16Mbit')
sp.run([BIN, *f'tls issue {CA} --role operator --name sam --out {ROOT}/sam --valid-for'.split(), '1d' if 'control' in sys.argv else '4s'], check=True, capture_output=True)
line = 'disk create new --from db --host birch' if 'create' in sys.argv else 'move start db --to birch --wait'
command = sp.Popen([BIN, *line.split(), '--json', '--tls', f'{ROOT}/sam'], env=rig.ENV, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
time.sleep(6); assert command.poll() is None, command.communicate()
controllers['one']['p'].terminate(); controllers['one']['p'].wait(); tlsrig.controller('one', f'etcd://{rig.IP}:7379')
errors = command.communicate(timeout=120)[1]
print(f'`{line}` exited {command.returncode}:', *errors.splitlines()[-1:])
is_done = until(lambda: tw('disk show new')['serving'] if 'create' in sys.argv else tw('disk show db')['owner'] == 'birch', 60, 0.5)
assert is_done
verdict([f'`{line}` exited 1, and was carried out'] if command.returncode == 1 else [], f'it exited {command.returncode}')
