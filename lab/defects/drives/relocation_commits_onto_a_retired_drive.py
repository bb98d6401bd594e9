"""A host has two drives. `evacuate --drive` relocates a disk from the sound one to the other, which stalls near the end. `host drives` shows no copy
on that drive, and the operator retires it, with no --force. When the stall ends, the agent finishes the relocation onto the retired drive, and erases the copy's identity on the sound one.
The disk is then lost. It must stay on the sound drive, or the retirement must be refused (P77, P163, B1).

    control   the drive is not retired
    sound     nothing stalls: the drive takes 20 ms for each write, and is retired as the relocation ends"""
from rigs.core_rig import *

# isort: split
import glob

ash, gate = Host('ash', more=['ext4']), Host('gate'); second = ash.more[0]
start(); await_('both drives', lambda: sum(bool(it['id']) for it in drives(ash)) == 2); first_id, second_id = (it['id'] for it in drives(ash))
tw('host cordon gate'); tw(f'host cordon ash --drive {second.dir}'); tw('disk create db --size 16M --host ash'); tw(f'host uncordon ash --drive {second.dir}')
data = fill(gate.connect('follow/db'), 16); assert image('db', 'ash').startswith(ash.dir + '/'); time.sleep(2)
second.drive['delay_micros'] = 20000
tw(f'evacuate --host ash --drive {ash.dir}')
assert until(lambda: glob.glob(f'{second.dir}/copies/*/image.raw'), 60, 0.002)
if 'sound' not in sys.argv: second.drive['hung'] = 1; time.sleep(5)
say('alerts:', alerts(), '; drives:', [(it['copies'], it['problem']) for it in drives(ash)])
if not IS_CONTROL: done = run(f'host retire-drive ash {second_id}'); say('retire-drive exits', done.returncode)
time.sleep(3); second.drive['hung'] = second.drive['delay_micros'] = 0; time.sleep(5)
found = read_disk(gate, 'follow/db', 15)
if not found: say('the disk is down, so the agent is restarted'); ash.stop(); ash.boot(); found = read_disk(gate, 'follow/db', 15)
say(run('alerts').said); say('the sound drive has', sorted(os.path.basename(it) for it in glob.glob(f'{ash.dir}/copies/*/*')))
if not found: say(*(f'`{line}` exits {run(line, 10).returncode};' for line in ('disk force-start db', 'disk recover db --as db2 --from ash')))
verdict(found != data, f'a drive with no copy was retired without --force, and a disk of the sound drive is lost: {alerts()}', 'the disk is served with all its data')
