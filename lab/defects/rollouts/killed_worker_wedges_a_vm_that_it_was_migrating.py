"""A rollout with `--migrate` never gets past a VM whose migration outlived its worker (P155: "It outlives its command"; rollouts.md: "`rollout work ID` takes the commands up again").

The worker is killed while its command migrates web. The migration succeeds, but nobody completes the move. `rollout show` says that the VM "has yet to be migrated", and advises
`rollout work`. That runs the command again, from a host that the VM has left. It fails, the finished copy is aborted, and the rollout halts. Each `rollout resume` copies the disk again,
to any host, and halts again. Right: the move completes, since its destination holds the disk's attachment. With `control` the worker is killed before the rollout has a move ready."""
from rigs.night_rig import *

for name in 'ash', 'birch', 'cedar', 'douglas': add_machine(name, options='--uplink 40Mbit')
start_controller(); add_vm('web', 'ash'); boot_vm('web', 'ash'); ENV['MIGRATION_SECONDS'] = '3'; hands = '--migrate "./vm migrate" --exec true'
first = worker(f'rollout start --host ash --max-out 1 --no-reboot {hands}'); rollout = last_rollout()
if not IS_CONTROL: await_('the command', lambda: text('migrations')); time.sleep(1)
first.kill()
if not IS_CONTROL: await_('the migration', lambda: 'has migrated' in text('migrations'))
say(f'rollout show {rollout}')
for attempt in range(3):
    done = run(f'rollout work {rollout} {hands}', 40); print('`rollout work` exits', done.returncode, done.said[-200:])
    if done.returncode == 0: break
    run(f'rollout resume {rollout}')
print(text('migrations'))
verdict(done.returncode, f'web runs on {place_of("web")}, its disk is still on {owner("web-0")}, and the rollout has halted three times', f'web and its disk are on {owner("web-0")}')
