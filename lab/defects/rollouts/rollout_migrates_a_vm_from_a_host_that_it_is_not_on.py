"""After `rebalance`, a rollout with `--migrate` passes its dry run, and then halts for ever on a VM that it need not migrate (P145, P194; `--dry-run`: "Exits 1 if it could not end").

`rebalance` has no `--migrate`, so it moves a disk and leaves its guest on ash. A rollout of the disk's new host then runs the operator's command with that host as TIDEWATER_FROM,
although the VM has never been there. The manual's command fails, the move is aborted, and each `rollout resume` does the same. No fault is needed.
Right: the rollout moves such a disk without the command, or its dry run exits 1. With `control` there is no rebalancing, and ash is patched."""
from rigs.night_rig import *

for name in 'ash', 'birch', 'cedar': add_machine(name)
start_controller()
for vm in 'web', 'mail': add_vm(vm, 'ash', size_mib=32); boot_vm(vm, 'ash')
time.sleep(3)
if not IS_CONTROL: say('rebalance --wait')
patched = max((owner('web-0'), owner('mail-0'))); hands = '--migrate "./vm migrate" --exec true'
plan = say(f'rollout start --host {patched} --max-out 1 --dry-run --migrate "./vm migrate"')
done = run(f'rollout start --host {patched} --max-out 1 --no-reboot {hands}', 30); rollout = last_rollout()
if done.returncode: run(f'rollout resume {rollout}'); done = run(f'rollout work {rollout} {hands}', 30)
print(done.said[-420:]); print(text('migrations'))
verdict(plan.returncode == 0 and done.returncode, f'the dry run for {patched} exits 0, but the rollout is {state_of(rollout)} again after a resumption', f'the dry run exits {plan.returncode}, and the rollout {done.returncode}')
