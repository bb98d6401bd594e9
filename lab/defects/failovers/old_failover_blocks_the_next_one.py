"""A VM runs on ash. Its disk `root` is on cedar, and `logs` is on birch with an async standby. The rack of ash and birch loses power. `failover --host ash` fences the guest,
and exits 3 because nobody serves logs. Ash returns and birch does not. The operator recovers logs as logs2, takes the old disk out of the VM, keeps it in case
birch is repaired, and boots the VM on ash again. logs2 moves to ash and gets a sync standby. Both of the VM's disks are now well.

Ash then dies again. The first failover still waits for logs, so the new one passes the VM over: logs2 is not promoted although `can_promote` is true, and the guest is not fenced.
It would be right to promote and fence (P48, P49, P50). The control deletes the old disk. With `auto`, the controllers order both failovers."""
import sys

from rigs.probe_rig import *

is_auto = 'auto' in sys.argv  # Two silent hosts must then be no more than a quarter of all.
ash, birch, cedar, *_ = fleet('ash:r1 birch:r1 cedar:r2' + ' h4 h5 h6 h7 h8' * is_auto, '--failover-after 10s' * is_auto, size='200M')
def fail_over(disk):
    answer = None if is_auto else ask('failover --host ash'); is_promoted = until(lambda: show(disk)['owner'] != 'ash', 40 if is_auto else 15, 0.5)
    say(answer, get('failovers/ash')); return is_promoted, answer
make('root', cedar, flags='--vm web'); make('logs', birch, flags='--vm web'); protect('logs', cedar, '')
for disk in 'root', 'logs': tw(f'disk attach {disk} --host ash')
ash.power_off(); birch.power_off(); fail_over('root'); assert until(lambda: show('root')['fenced'] == ['ash'], 40, 0.5) and get('failovers/ash')['state'] == 'promoting'
ash.power_on(); assert until(lambda: any(it['name'] == 'ash' and it['up'] for it in tw('host list')))
tw('disk recover logs --as logs2'); tw('disk set logs --no-vm'); tw('disk set logs2 --vm web')
if 'control' in sys.argv: tw('disk delete logs --force')
tw('move start logs2 --to ash --wait'); protect('logs2', cedar)
for disk in 'root', 'logs2': tw(f'disk attach {disk} --host ash')
time.sleep(3); say(tw('vm show web')['disks'], kinds())
ash.power_off(); is_promoted, answer = fail_over('logs2'); shown = show('logs2')
if is_promoted: leave(0, 'ok: logs2 was promoted')
assert shown['standby']['can_promote']
leave(1, f'DEFECT: logs2 stays on the dead host although can_promote is true, and root is still attached to {show("root").get("attached")}. The failover says: {answer or get("failovers/ash")["blocked"]}')
