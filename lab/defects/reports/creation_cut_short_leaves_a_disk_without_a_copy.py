#!/usr/bin/python3 -B
"""The only controller and ash's agent are killed during `disk create`, before ash has heard of the disk. The roll call cannot tell that from a disk
which was used and lost, so the record stays, with no copy. Its alert advises `disk recover`, which cannot work. Right: it advises `disk delete`.
With `evacuate` or `rollout`, that order then waits for ever for the copy that does not exist. Right: it completes. With `control` nothing is killed.
With `vm` the disk belongs to a VM, which has a sound one too."""
import sys

from rigs.cluster import (
    BIN,
    IS_CONTROL,
    agent,
    await_,
    hosts,
    run,
    spawn,
    start,
    started,
    tw,
    verdict,
)

agent('birch', size='100M'); ash = agent('ash', size='100M'); start(); controller = started[-1]
vm = '--vm web' if 'vm' in sys.argv else ''
tw(f'disk create root --host ash --size 4M {vm}')
if IS_CONTROL: tw(f'disk create db --host ash --size 4M {vm}')
else:
    ash.kill(); ash.wait(); hosts.remove('ash')
    command = spawn(f'{BIN} disk create db --host ash --size 4M {vm}')
    await_('the record', lambda: len(tw('disk list')) == 2)
    for process in controller, command: process.kill(); process.wait()
    agent('ash'); start()
    await_('the roll call', lambda: any(it['kind'] == 'copy_missing' for it in tw('alerts')))
for order in 'evacuate --host ash --wait', 'rollout start --host ash --max-out 1 --return --no-reboot --exec true':
    if order.split()[0] in sys.argv: verdict(run(order, 20).returncode, f'`{order}` waits for a disk that has no copy', 'it completes')
advice = [it['message'] for it in tw('alerts') if it['kind'] == 'copy_missing' and 'disk delete db' not in it['message']]
verdict(advice or run('disk delete db').returncode, f'the advice cannot work: {advice}', 'the disk can be deleted, and no alert says otherwise')
