"""A protected VM is on two hosts, so its standbys on cedar keep its last common point, and their replacements can get none. Cedar is being
evacuated, which waits for `vm move`. Cedar's agent is stopped for a few seconds. The replacements take over at once, long before
`--replace-standby-after`, and the VM's only common point is discarded.

With `owner`, there is no evacuation. One disk's owner dies, and cedar is away for longer than `--replace-standby-after`. The other disk's
standby is replaced, although the common point is all that is left of the VM at one instant. With `control`, cedar is not stopped."""
from rigs.controllers import *
start('ash birch cedar dogwood', *(['--replace-standby-after', '2s'] if 'owner' in sys.argv else []))
for name in 'root', 'data': tw(f'disk create {name} --size 16M --host ash --vm web'); write('ash', name, 1)
tw('vm protect web --to cedar'); current('root', 'data')
tw('move start data --to birch --wait')
tw('vm recover web --as before')
if 'owner' in sys.argv: kill_host('ash'); await_down('ash')
else:
    for name in 'before-root', 'before-data': tw(f'disk delete {name}')
    tw('evacuate --host cedar')
    assert until(lambda: all(disk(name)['standby']['moving_to'] for name in ('root', 'data')), 10)
if 'control' not in sys.argv: kill_host('cedar'); await_down('cedar')
until(lambda: disk('data')['standby']['host'] != 'cedar', 10, 0.2)
if 'control' not in sys.argv: agent('cedar', '--reserve', '8M'); hosts_up('cedar')
time.sleep(3)
if 'owner' not in sys.argv: tw(f'evacuation cancel {tw("evacuation list")[0]["id"]}', check=False); tw('host uncordon cedar')
recovery = run('vm recover web --as after')
verdict(recovery.returncode, f'the standbys are on {[disk(name)["standby"]["host"] for name in ("root", "data")]}, and vm recover says: {recovery.stderr.strip()}', 'the VM was recovered')
