"""Two thin disks of 16 GiB have been evacuated to one ext4 drive. Both guests write into holes, and one of them also trims. Nothing fails, and nothing moves any more. The other guest then waits for about a second,
for no reason that docs/pacing.md names. With `control` nobody trims."""
from pathlib import Path

from rigs.core_rig import *

LIMIT = 0.6
GUESTS = {'rows': '--rw=randwrite --bs=4k --iodepth=16 --rate=60m', 'churn': f'--rw={"randwrite" if IS_CONTROL else "randtrimwrite"} --bs=4k --iodepth=8 --rate=20m'}
class OnExt4(Host):
    def boot(self):
        if not self.is_mounted:
            file = f'{self.dir}.files/drive'; sh(f'truncate -s 1400M {file} && mkfs.ext4 -q -m 0 -E lazy_itable_init=0,lazy_journal_init=0 {file}')
            loop = sh(f'losetup -f --show --direct-io=on {file} || losetup -f --show {file}'); sh(f'mount {loop} {self.dir}; losetup -d {loop}')
        self.is_mounted = True; super().boot()
ash, birch = (OnExt4(name, size='1400M') for name in ('ash', 'birch')); start()
def fio(host, export, name, options):
    return spawn(['fio', '--thread', '--name=g', '--ioengine=nbd', f'--uri=nbd://{host.ip}:7600/{export}', '--norandommap', '--randrepeat=0', f'--output={ROOT}/{name}.out', *options.split()], name)
for disk in GUESTS:
    tw(f'disk create {disk} --size 16G --host ash'); assert fio(ash, disk, 'fill', '--rw=randwrite --bs=1m --iodepth=4 --io_size=150m --end_fsync=1').wait() == 0, log('fill')
tw('evacuate --host ash --wait')
worst = 0
for attempt in range(7):
    guests = [fio(birch, f'follow/{disk}', disk, f'{options} --time_based --runtime=8 --write_lat_log={ROOT}/{disk}') for disk, options in GUESTS.items()]
    assert all(it.wait() == 0 for it in guests), 'a guest has failed'
    worst = max(worst, *(int(line.split(',')[1]) / 1e9 for line in Path(f'{ROOT}/rows_clat.1.log').read_text().splitlines()))
    if worst > LIMIT: break
    for disk in GUESTS: os.remove(f'{ROOT}/{disk}_clat.1.log'); h = birch.connect(f'follow/{disk}'); [h.trim(1 << 30, at << 30) for at in range(16)]; h.flush(); h.shutdown()
verdict(worst > LIMIT, f'the other guest waited for {worst:.2f} s', f'the longest wait was {worst:.2f} s')
