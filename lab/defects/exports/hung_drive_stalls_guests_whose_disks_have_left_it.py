"""Guests on ash have disks with sync standbys on birch. Their neighbours have fragmented images and no standbys. The standbys are promoted. Then ash's drive hangs,
and the neighbours write on 32 connections. The first guests must go on, since a hung drive holds up only its own disks (Q15). Runs from beside rigs/core_rig.py.

    control   the neighbours do not write
    xfs       the drive has XFS"""
from rigs.core_rig import *

ash, birch = Host('ash', more=['xfs' if 'xfs' in sys.argv else 'ext4']), Host('birch')
start(); bad, NEIGHBOURS, DISKS = ash.more[0], [f'n{n}' for n in range(8)], ['a', 'b', 'c']
on_first_drive(ash); tw(f'host cordon ash --drive {ash.dir}')
def write(h, block): return h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(os.urandom(4096))), block * 4096)
def promote(): [say(d, (done := run(f'standby promote {d}', 30)).returncode, done.said[:100]) for d in DISKS]
for d in NEIGHBOURS:
    tw(f'disk create {d} --size 32M --host ash'); h = ash.connect(f'follow/{d}')
    for cookie in [write(h, block) for block in range(0, 4000, 2)]: wait_for(h, cookie, 60)
    h.flush(); h.shutdown()
ash.stop(); bad.drive.unmount(); ash.boot()
neighbours = [ash.connect(f'follow/{d}', 30) for d in NEIGHBOURS * 4]
for d in DISKS: await_(d, lambda d=d: tw(f'disk create {d} --size 4M --host ash')); tw(f'standby add {d} --to birch --sync'); await_('a standby', lambda d=d: in_sync(d))
guests = [ash.connect(f'follow/{d}', 30) for d in DISKS]
for h in guests + neighbours: assert drive.write(h, 1, 0) and drive.flush(h)
promote(); assert all(drive.write(h, 1, 0) and drive.flush(h) for h in guests)
time.sleep(2); bad.drive['hung'] = 1
for h in neighbours * (not IS_CONTROL): [write(h, block) for block in range(1000, 4000, 20)]; h.aio_flush(); [h.poll(1) for _ in range(60)]
time.sleep(2)
stuck = [d for d, h in zip(DISKS, guests) if not (drive.write(h, 2, 1, 5) and drive.flush(h, 5))]
for task in Path(f'/proc/{ash.p.pid}/task').iterdir():
    try:
        if ') D' in (task / 'stat').read_text(): say('blocked:', (task / 'comm').read_text().strip(), (task / 'wchan').read_text(), 'call', (task / 'syscall').read_text().split()[:3])
    except OSError: pass
owners = [owner(show(d)) for d in DISKS]; bad.drive['hung'] = 0
verdict(stuck, f'the guests of {stuck} hang on ash\'s drive, although their disks are on {owners}', 'the guests go on')
