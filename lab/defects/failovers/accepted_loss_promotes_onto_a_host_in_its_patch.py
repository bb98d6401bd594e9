"""`failover --accept-loss` makes a host the owner while that is being patched (P153: "A ready or down host owns no disk"; P157).

A rollout with `--keep-standbys` has handed birch out, which has the standby of db. The owner ash then dies. `standby promote` and `disk recover` are refused, because birch
"may reboot". `failover --accept-loss`, which the refusal advises, exits 0 without a warning. The guest boots, and the patch then reboots the disk's only copy under it.
Right: the failover is refused or waits, as the other commands do. With `control` birch is done before the failover.
With `forced`, ash comes back without the disk, and the command is the `disk force-start` that the alert gives."""
import re

from rigs.night_rig import *

for name in 'ash', 'birch', 'cedar': add_machine(name)
start_controller(); fill('db', 'ash', 8); protect('db', 'birch')
rollout = tw('rollout start --host birch --max-out 1 --expect-reboot --keep-standbys')['id']
await_turn(rollout, 'birch', 'ready'); tw(f'rollout take {rollout} --host birch')
def finish_patch(): power_off('birch'); time.sleep(2); new_boot('birch'); power_on('birch'); tw(f'rollout done {rollout} --host birch')
if IS_CONTROL: finish_patch(); await_turn(rollout, 'birch', 'done'); time.sleep(2)
power_off('ash'); await_('the alert', lambda: not host('ash')['up']); time.sleep(3)
if not IS_CONTROL: say('disk recover db --as other')
if 'forced' in sys.argv: sh('rm -r ash/data/copies/*'); new_boot('ash'); power_on('ash'); until(lambda: 'force-start' in run('alerts').stdout, 15); say('alerts'); say('disk force-start db --use birch', 20)
else: say('failover --host ash --accept-loss 10m --wait', 20)
state, now = turn(rollout, 'birch')['state'], owner('db')
harm = ''
if now == 'birch' and state == 'down':
    guest = nbd.NBD(); guest.connect_uri(re.search(r'nbd\+unix://[^"]*', run('disk attach db --host cedar --json').stdout)[0]); guest.pwrite(b'x' * 4096, 0); finish_patch()
    try: guest.flush()
    except nbd.Error as error: harm = f', and after the reboot its guest gets "{error}"'
verdict(now == 'birch' and state == 'down', 'birch owns db while it is down for its patch' + harm, f'birch is {state}, and db is on {now}')
