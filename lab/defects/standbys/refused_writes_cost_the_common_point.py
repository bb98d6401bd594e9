"""A protected VM's disks are apart, so its last common point stands still. The drive of the standbys' host refuses new data for a few seconds, just
as a standby must save an old block for that point. The standby gives the point up, and `vm recover` fails once the drive is sound again.

    owner     the standby has been promoted, and it is its guest's write that must save the old block
    run       the drive refuses for good, but only a run of sectors where that block is put, and the standby must then go on
    reads     the drive takes writes, but for a few seconds it cannot read a block of the standby's journal
    control   the drive refuses nothing"""
from rigs.bad_sectors import Drive, make_unreadable, spoil
from rigs.mirrors import *
from rigs import drive as guests
is_owner, is_faulty = 'owner' in sys.argv, 'control' not in sys.argv
drive = Drive('cedar', '640M'); start(names=('ash', 'birch', 'cedar'))
for disk in 'root', 'data': tw(f'disk create {disk} --size 16M --host ash --vm web')
before = fill('ash', 'root', 16 * MIB)
tw('vm protect web --to cedar'); current('root'); current('data'); time.sleep(3)
tw('move start root --to cedar --wait' if is_owner else 'move start data --to birch --wait'); time.sleep(3)
directory = os.path.dirname(path_of('root', 'cedar'))
def write(block):
    h = guests.connect('ash', 'follow/root', 60)
    return h and guests.write(h, 7, block, 30) and guests.flush(h, 30)
def refuse_new_data():
    "Leaves one stretch of the drive free, and refuses writes there. The file system would shut itself down if its own blocks failed."
    filler = f'{drive.dir}/filler'; drive.fill(); sp.run(['sync', '-f', filler], check=True)
    at = next(at for at in range(0, os.path.getsize(filler) - 65 * MIB, MIB) if drive.place(filler, at + 64 * MIB) - drive.place(filler, at) == 64 * MIB)
    first = drive.place(filler, at)
    sp.run(['fallocate', '--punch-hole', '-o', str(at), '-l', '64M', filler], check=True); sp.run(['sync', '-f', filler], check=True)
    drive['bad_start'] = first; drive['bad_end'] = (first + 64 * MIB) * is_faulty
if 'run' in sys.argv:
    # A restart gives the pin its layer, whose list the drive would otherwise refuse before any old block.
    kill('cedar'); agent('cedar'); assert until(lambda: glob.glob(f'{directory}/layer.?'), 30)
assert write(0)
if 'run' in sys.argv:
    assert until(lambda: os.path.getsize(f'{directory}/layer.0'), 30); time.sleep(2)
    # The next old blocks get their places now, so that the story knows them.
    sp.run(['fallocate', '--keep-size', '-o', '8K', '-l', '128K', f'{directory}/layer.0'], check=True); place = drive.place(f'{directory}/layer.0', 8192)
    drive['bad_start'], drive['bad_end'] = place, place + 128 * 1024; assert write(1000)
elif is_owner:
    agents['cedar']['p'].send_signal(signal.SIGSTOP); refuse_new_data(); agents['cedar']['p'].send_signal(signal.SIGCONT)
    threading.Thread(target=write, args=[1000], daemon=True).start()
else:
    assert until(lambda: any(b'\7' * 2048 in open(path, 'rb').read() for path in glob.glob(f'{directory}/standby.*')), 30, 0.5)
    time.sleep(2); kill('cedar')
    if 'reads' in sys.argv:
        places = {path: open(path, 'rb').read().find(b'\7' * 2048) for path in glob.glob(f'{directory}/standby.*')}
        path = max(places, key=places.get); at = places[path] // 4096 * 4096; spoil(path, at + 4096); make_unreadable(drive, path, at)
    else: refuse_new_data()
    agent('cedar')
if 'reads' in sys.argv: assert until(lambda: 'Input/output' in log('cedar') or 'cannot read' in log('cedar'), 60), 'no read has failed'
else: assert not is_faulty or until(lambda: drive['hits'], 60), 'no write was refused'
time.sleep(3)
if 'run' in sys.argv:
    is_sound = until(lambda: write(2000) and (run('disk verify root')[0] == 0), 45, 1)
    if not is_sound: verdict(True, f'a run of bad sectors stops the standby for good: {standby("root").get("error")}', '')
elif 'reads' in sys.argv: drive['unreadable'] = 0
else: os.remove(f'{drive.dir}/filler')
drive['bad_end'] = 0; time.sleep(3); kill('ash')
is_recovered = until(lambda: run('vm recover web --as saved')[0] == 0, 30, 1)
if is_recovered: assert read_all('cedar', 'follow/' + next(disk['name'] for disk in tw('disk list') if disk['name'] != 'root' and 'root' in disk['name'])) == before
verdict(not is_recovered, f'the common point is gone: {run("vm recover web --as saved")[2]}', 'the VM was recovered from its common point')
