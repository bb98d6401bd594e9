#!/usr/bin/python3 -B
"""A rollout with --keep-standbys has handed birch out, and its patch is being installed. `disk attach`, `standby promote` and `disk recover` still give it a guest or an owner,
and `backup begin` exports from it, just before it reboots. Right: the first three are refused, and the owner exports the backup. With `control` birch is back by then."""
from rigs.cluster import (
    IS_CONTROL,
    agent,
    await_,
    create,
    protect,
    run,
    start,
    tw,
    verdict,
)

agent('ash'); agent('birch'); start(); create('db', 'ash', 4); protect('db', 'birch')
rollout = tw('rollout start --no-reboot --host birch --max-out 1 --keep-standbys')['id']
def state(): return tw(f'rollout show {rollout}')['hosts'][0]['state']
await_('birch to be ready', lambda: state() == 'ready'); tw(f'rollout take {rollout} --host birch')
if IS_CONTROL: tw(f'rollout done {rollout} --host birch'); await_('birch to be back', lambda: state() == 'done')
uses = ['backup begin'] * (tw('backup begin db --name night')['disks'][0]['host'] == 'birch')
uses += [line for line in ('disk recover db --as copy', 'disk attach db --host birch', 'standby promote db') if not run(line).returncode]
verdict(uses and state() == 'down', f'birch is down for its patch, and was put to use by {uses}', f'birch is {state()}, and was used by {uses}')
