"""A sync standby has a sector that it cannot read, which nobody has noticed. The owner's agent dies, the disk is failed over, and the agent returns.

Its copy is the only one with that block. It is at once made the seed of a new standby, which never gets a point, because the owner cannot read all of its image.
No command reads the block from it. With `silent`, the standby's block was changed instead, and the sound one is overwritten with no alert.
With `unread`, only the seeding meets the sector. With `control` there is no damage."""
import glob

from rigs.damage_rig import *

hosts('ash birch', drives='birch'); sound = make('db')[MIB:MIB + 4096]
if not IS_CONTROL: (damage if 'silent' in sys.argv else spoil)('db', 'birch', MIB)
await_('the standby', lambda: in_sync('db'))
H['ash'].kill(); assert do('failover --host ash --wait').returncode == 0
if 'unread' not in sys.argv: say('the guest reads its block:', block('db', MIB) == sound)
H['ash'].boot(); until(lambda: in_sync('db'), 20); time.sleep(3); say(run('disk show db').said); say(run('alerts').said)
def has_block(file):
    with open(file, 'rb') as f: return os.pread(f.fileno(), 4096, MIB) == sound
is_safe = block('db', MIB) == sound or any(map(has_block, glob.glob(f'{ROOT}/ash/copies/*/replaced-*.raw')))
is_safe = is_safe or (do('disk recover db --as old --from ash').returncode == 0 and block('old', MIB) == sound)
where = 'is only in a standby with no point, which no command reads' if any(map(has_block, glob.glob(f'{ROOT}/ash/copies/*/image.raw'))) else 'has been overwritten'
verdict(not is_safe, f'the only sound version of a flushed block {where}. Alerts: {alerts()}', 'the block can be read or recovered')
