"""A relocation's destination hangs just after the commit, before it has answered. The host loses power, and that drive does not come back. The operator retires it, as the alert advises.
The old drive is sound, and has the whole image with every write. But the alert says that no copy is known, and advises a backup. The evacuation says `completed`, so that drive will be pulled (P1, P28, P163).

    control   the destination hangs a moment sooner, before the commit"""
import glob

from rigs.core_rig import *

ash = Host('ash', '--reserve 8M', drive=True, size='340M', more=['ext4'])
start()
second = ash.more[0]
on_first_drive(ash, 'disk create db --size 8M --host ash')
data, old = fill(ash.connect('follow/db'), 8), Path(image('db', 'ash'))
lost = next(it['id'] for it in drives(ash) if it['path'] == second.dir)
ash.drive['delay_micros'] = second.drive['delay_micros'] = 15_000
tw(f'evacuate --host ash --drive {ash.dir}')
assert until(lambda: glob.glob(f'{second.dir}/copies/*/arriving.part') if IS_CONTROL else not old.with_name('identity').exists(), 60, 0.001)
second.drive['hung'] = 1
time.sleep(1)
ash.power_off()
second.drive['hung'] = 0
ash.boot(has_all_drives=False)
await_('the alert', lambda: 'drive_unavailable' in alerts())
tw(f'host retire-drive ash {lost}')
is_served, advice = read_disk(ash, 'follow/db', 20) == data, run('alerts').said
say(advice)
say(run('disk show db').said)
assert old.read_bytes() == data
state = tw('evacuation list')[0]['state']
verdict(state == 'completed' or not (is_served or str(old) in advice), f'the old drive has the whole image, but the disk is {"served" if is_served else "called missing"}, and the evacuation of that drive is {state}',
        f'the old image is in use or advised, and the evacuation is {state}')
