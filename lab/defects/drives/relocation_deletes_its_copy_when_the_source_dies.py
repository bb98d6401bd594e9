"""A failing drive with ext4 is being emptied onto its host's other drive. It dies in the relocation's last step, when the guest is paused and all of the copy has been read from it.
The sound drive then has a whole and durable copy, with every write. The agent deletes that in favour of the one on the dead drive, and the disk is lost (P1, P163).

    control   the drive dies just after the relocation"""
import glob

from rigs.core_rig import *

ash = Host('ash', '--reserve 8M', drive=True, size='340M', more=['ext4'])
start()
second = ash.more[0]
on_first_drive(ash, 'disk create db --size 8M --host ash')
data, first = fill(ash.connect('follow/db'), 8), next(it['id'] for it in drives(ash) if it['path'] == ash.dir)


def is_on_second():
    return any(Path(it).read_bytes() == data for it in glob.glob(f'{second.dir}/copies/*/image.raw'))


second.drive['delay_micros'] = 10_000
tw(f'evacuate --host ash --drive {ash.dir}')
if IS_CONTROL:
    await_('the relocation', lambda: image('db', 'ash').startswith(second.dir))
else:
    assert until(lambda: glob.glob(f'{second.dir}/copies/*/arriving.part'), 60, 0.001)
second.drive['delay_micros'], ash.drive['cut'] = 100_000, 1
# As any other guest's flush would, this lets the file system notice.
sp.run(f'touch {ash.dir}/probe; sync {ash.dir}/probe', shell=True, capture_output=True, check=False)
assert is_on_second()
say('the first drive has died, and the second has the whole image')
second.drive['delay_micros'] = 0
time.sleep(10)
is_left = is_on_second()
say(run(f'host retire-drive ash {first} --force').said)
is_served = read_disk(ash, 'follow/db', 15) == data
say(run('alerts').said)
verdict(not is_left, 'the agent has deleted the whole copy on the sound drive, and the only other is on a dead drive', f'the sound drive has the disk, which is {"" if is_served else "not "}served')
