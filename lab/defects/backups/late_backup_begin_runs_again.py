"""The first try of `backup begin` is delayed on its way, so the command asks at its second address, and exits 0. The backup is read and ended. Then the first try arrives.
It takes a new instant before it looks for its stored result, and so replaces the good backup with one that stays `beginning` for ever, and pins what the
guest overwrites. The next backup is a full one. With `control`, the first try never arrives."""
from rigs.operator_rig import *
begin('ash'); tw('disk create db --size 16M --host ash'); put('db', b'1' * (16 << 20))
relay, late, is_released = Relay(IP, 7400), [], []
def holds(number, is_towards_server, data):
    if not late and data.startswith(b'POST /v1/backups'): late.append(number)
    return is_towards_server and late and (not is_released or not data)
relay.holds = holds
tw(f'backup begin db --name monday --controller {relay.address},{IP}:7400'); tw('backup end db --name monday')
if not CONTROL: is_released.append(True)
time.sleep(5); states = [backup['state'] for backup in tw('backup list db')]
print(states, tw('backup begin db --name tuesday --since monday'))
verdict(states != ['ended'], 'a late try of `backup begin` has replaced the backup that had ended', 'the backup is still there')
