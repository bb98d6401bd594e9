"""A host is evacuated, and the evacuation is returned while a guest makes small writes. Nothing fails. A guest should be slowed only late in a move, and pause only for its handoff (P26,
docs/pacing.md). But it is stopped for half a second while the home reads its old images, long before the handoff. With `control` the owners keep no record of changes, so there is no audit."""
from pathlib import Path

from rigs.core_rig import *

LIMIT = 0.3
GUESTS = {'rows': '--rw=randwrite --bs=4k --iodepth=32', 'stream': '--rw=write --bs=1m --iodepth=4'}
class OnExt4(Host):
    def boot(self):
        if not self.is_mounted:
            file = f'{self.dir}.files/drive'; sh(f'truncate -s 1400M {file} && mkfs.ext4 -q -m 0 -E lazy_itable_init=0,lazy_journal_init=0 {file}')
            loop = sh(f'losetup -f --show --direct-io=on {file} || losetup -f --show {file}'); sh(f'mount {loop} {self.dir}; losetup -d {loop}')
        self.is_mounted = True; super().boot()
ash, birch = (OnExt4(name, size='1400M', env={'TIDEWATER_RECORD_CHANGES_FOR': '0s'} if IS_CONTROL else {}) for name in ('ash', 'birch')); start()
def fio(host, export, name, options):
    return spawn(['fio', '--thread', '--name=g', '--ioengine=nbd', f'--uri=nbd://{host.ip}:7600/{export}', '--norandommap', '--randrepeat=0', f'--output={ROOT}/{name}.out', *options.split()], name)
for disk in GUESTS:
    tw(f'disk create {disk} --size 500M --host ash'); assert fio(ash, disk, 'fill', '--rw=write --bs=1m --iodepth=4 --end_fsync=1').wait() == 0, log('fill')
first = tw('evacuate --host ash --wait')['id']
guests = [fio(birch, f'follow/{disk}', disk, f'{options} --time_based --runtime=9 --write_lat_log={ROOT}/{disk} --log_unix_epoch=1') for disk, options in GUESTS.items()]
time.sleep(3); began, left = time.time(), {}
spawn([BIN, 'evacuation', 'return', first], 'order')
while len(left) < len(GUESTS) and time.time() < began + 90:
    left |= {disk: time.time() for disk in GUESTS.keys() - left.keys() if owner(show(disk)) == 'ash'}; time.sleep(0.1)
assert len(left) == len(GUESTS), log('order')
assert all(it.wait() == 0 for it in guests), 'a guest has failed'
worst = quiet = 0
for disk in GUESTS:
    waits = [(int(took) / 1e9, int(at) / 1e3) for at, took, *_ in (line.split(',') for line in Path(f'{ROOT}/{disk}_clat.1.log').read_text().splitlines())]
    before, (took, at) = max(took for took, at in waits if at < began), max(it for it in waits if began < it[1] < left[disk])
    say(f'{disk} returned after {left[disk] - began:.1f} s. Its longest wait was {took:.3f} s, and ended {left[disk] - at:.1f} s before that. Before the order it was {before:.3f} s')
    worst, quiet = max(worst, took), max(quiet, before)
assert worst <= LIMIT or quiet < LIMIT / 2, 'the machine is too busy'
verdict(worst > LIMIT, f'a guest waited for {worst:.2f} s', f'the longest wait was {worst:.2f} s')
