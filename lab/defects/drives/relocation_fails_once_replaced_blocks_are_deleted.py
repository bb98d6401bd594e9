"""A standby is repaired and promoted. The operator deletes the large `replaced-ID.raw`, as the guide allows, and leaves the small list beside it.
The disk can then never change drives, because the relocation fails on the missing file (P163).

    control   the list is deleted too"""
from rigs.damage_rig import *

ash, birch = Host('ash'), Host('birch', '--reserve 8M', more=['ext4'])
start()
await_('both drives', lambda: sum(bool(it['id']) for it in drives(birch)) == 2)
tw(f'host cordon birch --drive {birch.more[0].dir}')
make('db')
time.sleep(3)
damage('db', 'birch', MIB)
do('disk verify db --repair')
await_('the repair', lambda: do('disk verify db').returncode == 0)
tw('move start db --to birch --wait')
files = list(Path(image('db', 'birch')).parent.glob('replaced-*' if IS_CONTROL else 'replaced-*.raw'))
assert files
for file in files:
    file.unlink()
tw(f'host uncordon birch --drive {birch.more[0].dir}')
tw('host cordon ash')
do(f'evacuate --host birch --drive {birch.dir} --wait', 30)
why = [line.split('why=')[-1] for line in log('birch').splitlines() if 'stays on its drive' in line]
verdict(not image('db', 'birch').startswith(birch.more[0].dir), f'the disk stays on its drive: {why[-1:]}', 'the disk is on the other drive')
