#!/usr/bin/python3 -B
"""Six hosts that are alike run guests as fast as those can write, each disk with a sync standby, and then two of the hosts are evacuated all at once.
The drives are this machine's own, and each link is full at its --uplink. With `narrow` every link has a tenth of that, with `loss` every link loses 3% of its
packets, and with `drives` every drive falls to 100 writes a second. With `starved` the links have no limit, and everything shares two processors.
Right: no host is called slow or out of reach within 100 s, and unless something was slowed, no move is called stuck. It needs fio, gcc and /dev/fuse."""
from rigs.cluster import *

os.environ['DRIVE_INSIDE'] = '1'
from rigs.drive import Drive

is_starved = 'starved' in sys.argv
if is_starved: os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
names = ['ash', 'birch', 'cedar', 'dogwood', 'elm', 'fir']
drives = [Drive(name, '400M') for name in names if 'drives' in sys.argv]; atexit.register(stop_all)
for name, drive in zip(names, drives): atexit.register(drive.__setitem__, 'delay_micros', 0); os.symlink(drive.dir, f'{ROOT}/{name}')
enter = network(names)
for number, name in enumerate(names, 1): agent(name, f'--nbd-socket {ROOT}/{name}.sock --reserve 16M' + ' --uplink 100Mbit' * (not is_starved), ip=f'10.9.0.{number}', prefix=enter[name])
def shape(mbit):
    for name in names:
        for prefix, port in ('', name), (enter[name], 'eth0'): sh(f'{prefix} tc qdisc replace dev {port} root tbf rate {mbit}mbit burst 64k latency 5ms')
if not is_starved: shape(100)
start()
for number, name in enumerate(names):
    for step, load in enumerate(['--bs=4k --iodepth=1 --fsync=1', f'--bs={4 << number}k --iodepth=32'], 1):
        disk = f'{name}{step}'; tw(f'disk create {disk} --host {name} --size 24M'); protect(disk, names[(number + step) % 6])
        spawn(f'fio --thread --name={disk} --ioengine=nbd --uri=nbd+unix:///follow/{disk}?socket={ROOT}/{name}.sock --rw=randwrite --random_distribution=zipf:0.8 '
              f'--refill_buffers --startdelay=10 --time_based --runtime=300 {load}')
seen = {}
def look():
    kinds = ['drive_slow', 'path_slow', 'owner_unreachable'] + ['move_stuck'] * (len(sys.argv) == 1)
    seen.update({it['kind']: it['message'] for it in tw('alerts') if it['kind'] in kinds}); time.sleep(0.5)
until(look, 20)
if 'narrow' in sys.argv: shape(10)
if 'loss' in sys.argv: sh('nft "add table bridge f; add chain bridge f f { type filter hook forward priority 0; }; add rule bridge f f numgen random mod 33 0 drop"')
for drive in drives: drive['delay_micros'] = 10000
until(look, 20); tw('evacuate --host ash --host dogwood --all-at-once'); until(look, 80)
verdict(seen, f'overload has raised {seen}', f'no such alert; the moves are {sorted(it["state"] for it in tw("move list"))}')
