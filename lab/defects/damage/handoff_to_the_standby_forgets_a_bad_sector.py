"""The owner has a sector that it cannot read, and `copy_error` says so. The disk is moved to its sound standby, so the bad image becomes the standby.

The alert ends, and that standby is called current and promotable. A later `standby promote` exits 0, and the guest gets EIO for flushed data.
With `failover`, the sound host dies instead, and its copy is discarded when it returns. With `control`, the standby is repaired first."""
from rigs.damage_rig import *

hosts('ash birch', drives='ash'); data = make('db'); spoil('db', 'ash', MIB)
do('disk verify db'); await_('the alert', lambda: 'copy_error' in alerts())
assert do('move start db --to birch --wait').returncode == 0
await_('the new standby', lambda: show('db')['standby']['state'] == 'current')
if IS_CONTROL: do('disk verify db --repair'); assert do('disk verify db').returncode == 0
time.sleep(10); assert block('db', MIB) == data[MIB:MIB + 4096]
firing, is_promotable = alerts(), show('db')['standby']['can_promote']; say('alerts:', firing, 'can_promote:', is_promotable)
if 'failover' in sys.argv: H['birch'].kill(); do('failover --host birch --wait'); H['birch'].boot(); time.sleep(15); say(run('disk show db').said, run('alerts').said); do('disk recover db --as old --from birch')
else: do('standby promote db')
verdict(block('db', MIB) != data[MIB:MIB + 4096], f'the image with a known bad sector got the disk back, and flushed data gives EIO. Before that, can_promote was {is_promotable} and the alerts were {firing}', 'the guest can read its data')
