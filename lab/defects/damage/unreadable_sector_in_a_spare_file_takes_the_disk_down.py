"""A sector that can't be read, in a file that the copy can do without, keeps the disk down for good after an orderly reboot.

The engine survives wrong bytes in these files: a damaged intent log leads to a comparison by hash, and `state` holds its value twice. But a drive
reports a damaged sector as a read error, and any such error makes the opening of the copy fail. The image is whole and every write was flushed.

intents: the sector is in the intent log.
state:   the sector is in one of the two copies of the state.
With `wrong-bytes` as a further argument the sector is overwritten with garbage instead, which is handled properly.

Without an argument both stories are run. Works with the release binary."""
from rigs import drive; import glob, os; from rigs import rig; import sys, time
from rigs.drive import connect, read
VALUE = 1
ash = drive.Drive('ash')
rig.start()

def story(name):
    directory = os.path.dirname(rig.tw(f'disk create {name} --size 16M --host ash')['copies'][0]['path'])
    rig.tw(f'standby add {name} --to birch'); rig.current(name)
    h = rig.conn('birch', f'follow/{name}'); h.pwrite(bytes([VALUE]) * (1 << 20), 0); h.flush(); h.shutdown(); time.sleep(1)
    rig.agents['ash']['p'].terminate(); rig.agents['ash']['p'].wait()
    at = ash.place(glob.glob(f'{directory}/{name}*')[0], 0)
    ash.unmount()
    if 'wrong-bytes' in sys.argv: os.pwrite(os.open(ash.backing, os.O_WRONLY), b'\xa5' * 512, at)
    else: ash['unreadable'] = at
    ash.mount(); rig.agent('ash')
    is_served = rig.until(lambda: (h := connect('birch', f'follow/{name}', 3)) and read(h, 0, 3) == VALUE, 35, 0.5)
    print(f'{name}: served within 35 s: {is_served}; {[a["message"][:120] for a in rig.tw("alerts") if a["disk"] == name and a["kind"] != "standby_lag"]}')
    return not is_served

down = [name for name in [a for a in sys.argv[1:] if a != 'wrong-bytes'] or ['intents', 'state'] if story(name)]
drive.verdict(down, f'one unreadable sector outside the image keeps the disk down ({", ".join(down)})', 'the disks are served')
