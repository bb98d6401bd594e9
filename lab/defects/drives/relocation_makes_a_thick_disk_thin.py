"""A thick disk of 200 MiB has 30 MiB of data. `evacuate --drive` relocates it to the host's other drive, which has room. The agent allocates the new image, and then punches out
all that the guest has not written. Meanwhile a thin neighbour's guest writes 250 MiB there. The evacuation exits 0, the old image with its reserved space is deleted, and the thick disk's
guest gets ENOSPC. Nothing has failed. A thick disk must stay thick on every copy, so that it is the neighbour who runs out of space (P168).

    control   the neighbour writes after the relocation"""
from rigs.core_rig import *

# isort: split
import glob

ash, gate = Host('ash', drive=True, size='400M', more=['ext4']), Host('gate'); second = ash.more[0]
start(); tw('host cordon gate'); on_first_drive(ash, 'disk create db --size 200M --host ash --thick')
tw(f'host cordon ash --drive {ash.dir}'); tw('disk create neighbour --size 250M --host ash'); assert image('neighbour', 'ash').startswith(second.dir)
guest, neighbour = gate.connect('follow/db'), gate.connect('follow/neighbour')
def write(h, mibs):
    refused = 0
    for at in mibs:
        try: h.pwrite(b'x' * MIB, at * MIB)
        except nbd.Error as error: assert error.errno == 'ENOSPC', error; refused += 1
    h.flush(); return refused
def mib(path): return os.stat(path).st_blocks // 2048
assert write(guest, range(170, 200)) == 0 and mib(image('db', 'ash')) >= 200; time.sleep(2)
ash.drive['read_delay_micros'] = 80000  # The relocation then takes some seconds, as that of a real disk takes hours.
evacuation = spawn([BIN, 'evacuate', '--host', 'ash', '--drive', ash.dir, '--wait'], 'cli')
draft, = await_('the new image', lambda: glob.glob(f'{second.dir}/copies/*/image.new')); await_('its first data', lambda: os.pread(os.open(draft, os.O_RDONLY), 1, 170 * MIB) == b'x')
say('the new image has', mib(draft), 'MiB')
if IS_CONTROL: evacuation.wait(100)
say(write(neighbour, range(250)), "of the neighbour's 250 writes are refused"); assert IS_CONTROL or evacuation.poll() is None, 'the relocation was too quick'
ash.drive['read_delay_micros'] = 0; say('the evacuation exits', until(lambda: evacuation.poll() is not None, 30) and evacuation.poll()); time.sleep(3)
left, refused = mib(image('db', 'ash')), write(guest, range(200))
verdict(refused, f'a thick disk of 200 MiB is left with {left} MiB, and {refused} of its 200 writes got ENOSPC', 'the disk has stayed thick')
