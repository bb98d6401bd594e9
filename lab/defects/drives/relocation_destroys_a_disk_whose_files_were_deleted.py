"""A drive is being emptied onto its host's other drive. The owner's directory is deleted meanwhile. Tidewater notices, says so, and goes on serving the disk from its open image.
The relocation then closes that image, fails, and deletes the whole image that it has just made on the other drive. Nothing is left of the disk (P1, Q17).

    before    the directory's files are deleted first, and the drive is emptied once `copy_error` has fired
    control   the disk is being moved to another host instead"""
import glob
import shutil

from rigs.core_rig import *

ash, birch = Host('ash', '--reserve 8M', more=['ext4']), Host('birch')
start()
second = ash.more[0]
on_first_drive(ash, 'disk create db --size 48M --host ash')
data, directory = fill(ash.connect('follow/db'), 48), Path(image('db', 'ash')).parent
if 'before' in sys.argv:
    for file in directory.iterdir():
        file.unlink()
    await_('the alert', lambda: 'copy_error' in alerts())
    tw(f'evacuate --host ash --drive {ash.dir}')
else:
    second.drive['delay_micros'] = 40_000
    tw('move start db --to birch --limit 3MB' if IS_CONTROL else f'evacuate --host ash --drive {ash.dir}')
    await_('the copying', lambda: glob.glob(f'{(birch if IS_CONTROL else second).dir}/copies/*/image.*'))
    time.sleep(1)
    shutil.rmtree(directory)
    await_('the alert', lambda: 'copy_error' in alerts())
    assert read_disk(ash, 'follow/db', 5) == data
    say(run('alerts').said)
    second.drive['delay_micros'] = 0
time.sleep(15)
say(*(line for line in log('ash').splitlines() if 'stays on its drive' in line))
say(run('alerts').said)
left = holders(data[-4096:])
verdict(read_disk(birch, 'follow/db', 10) != data and not left, 'the disk is not served, and no file has its data any more', f'the disk is served, or is in {left}')
