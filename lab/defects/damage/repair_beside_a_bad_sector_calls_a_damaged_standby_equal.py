"""A standby's drive has changed a range of its image, and `copy_differs` says so. One of the owner's sectors in that range then goes bad.
The repair cannot send that block, yet the next verification ends `copy_differs`. The promotion that `copy_error` advises exits 0, and the guest reads the damaged block with no error (P5, P54).
The advised repair then writes it over the former owner's, and no alert is left.

    control   the bad sector is outside that range"""
from rigs.damage_rig import *
from rigs.hidden_damage import damage_unnoticed

hosts('ash birch', drives='ash')
data = make('db')
for at in range(MIB, MIB + 32 * 4096, 4096):
    damage_unnoticed(path('db', 'birch'), at)
do('disk verify db')
await_('the alert', lambda: 'copy_differs' in alerts())
BAD = (4 * MIB if IS_CONTROL else MIB) + 65536
spoil('db', 'ash', BAD)
do('disk verify db --repair')
do('disk verify db')
say(run('alerts').said)
do('standby promote db')
found = block('db', BAD)
if show('db')['owner'] == 'birch':
    await_('the new standby', lambda: show('db')['standby']['state'] == 'current')
    do('disk verify db --repair')
    do('disk verify db')
    time.sleep(5)
verdict(found not in (None, data[BAD:BAD + 4096]), f'the guest reads a block that was known to differ, and was never repaired. Alerts: {alerts()}', 'the guest reads no wrong data')
