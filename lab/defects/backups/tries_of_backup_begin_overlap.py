"""The first try of `backup begin` is delayed on its way, and arrives while the retry waits for a slow owner. Each lists a backup of its own, in
place of the other's. The command fails, and the backup stays `beginning`, and pins what the guest overwrites. With `control`, the first try never arrives."""
from rigs.operator_rig import *
begin('ash'); tw('disk create db --size 16M --host ash'); put('db', b'1' * (16 << 20))
relay, late, is_released = Relay(IP, 7400), [], []
def holds(number, is_towards_server, data):
    if not late and data.startswith(b'POST /v1/backups'): late.append(number)
    return is_towards_server and late and (not is_released or not data)
relay.holds = holds
# The owner is slow to get its orders, and goes on reporting.
relays['ash'].holds = lambda number, is_towards_server, data: not is_towards_server and b'BeginBackup' in data
command = background('backup', 'begin', 'db', '--name', 'monday', '--controller', f'{relay.address},{IP}:7400')
assert until(lambda: tw('backup list db'), 60, 0.05); assert command.poll() is None
if not CONTROL: is_released.append(True)
time.sleep(1); relays['ash'].holds = lambda *_: False
print(command.communicate(timeout=60)); time.sleep(5)
state = f"`backup begin` exits {command.returncode}, and the backups are {[backup['state'] for backup in tw('backup list db')]}"
verdict(not state.endswith("0, and the backups are ['open']"), state, state)
