"""The owner has a sector that it cannot read, and its standby differs in another block. The operator repairs the standby, which is then the only sound copy.

One connection between the two agents is reset, which raises the epoch. From then on no verification confirms the repair, because the owner cannot read
everything, and every promotion is refused. Each alert gives a command that fails. With `control` there is no reset."""
from rigs.damage_rig import *

hosts('ash birch', drives='ash'); data = make('db'); spoil('db', 'ash', MIB); damage('db', 'birch', 5 * MIB)
do('disk verify db --repair'); do('disk verify db'); time.sleep(2)
assert H['birch'].connect('db').pread(8 * MIB, 0) == data, 'the standby is not sound'
if not IS_CONTROL:
    H['birch'].sh('nft add rule ip f i tcp dport 7500 reject with tcp reset'); time.sleep(1); H['birch'].mend(); time.sleep(3)
    await_('the standby', lambda: show('db')['standby']['state'] == 'current')
say(run('alerts').said)
for line in ('disk verify db', 'standby promote db', 'disk verify db --repair', 'disk verify db', 'standby promote db', 'move start db --to birch --wait', 'failover --host ash --wait'):
    if show('db')['owner'] == 'ash': do(line, 20)
verdict(block('db', MIB) != data[MIB:MIB + 4096], 'no command gives the disk to its sound standby, and the guest keeps getting EIO', 'the sound standby has taken the disk')
