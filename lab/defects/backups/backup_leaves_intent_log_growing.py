"""A disk with no standby has had one backup. Its guest then writes single sectors at random, and does not flush. The intent log must be
compacted from time to time, as it is at 8 MiB for the control, whose agent has been restarted since the backup."""
from rigs.exports import *
start(); loads = {}
for host in 'ash', 'birch':
    tw(f'disk create on-{host} --size 256M --host {host}'); tw(f'backup begin on-{host} --name monday'); tw(f'backup end on-{host} --name monday')
kill('birch'); agent('birch'); time.sleep(3); conn('birch', 'follow/on-birch').pread(512, 0)
for host in agents: loads[host] = fio(host, f'on-{host}', '--rw=randwrite --bs=512 --iodepth=64 --size=256M --norandommap --time_based --runtime=75', wait=False, name=f'fio-{host}')
def log_mebibytes(host): return sum(os.path.getsize(path) for path in glob.glob(f'{ROOT}/{host}/copies/*/intents.*')) >> 20
sizes = {host: [] for host in agents}
for _ in range(7):
    time.sleep(10)
    for host in agents: sizes[host].append(log_mebibytes(host))
for host, load in loads.items(): load.wait(); print(f'{host}: {result(f"fio-{host}")["iops"]} writes a second. MiB of intent logs, every 10 s:', sizes[host])
assert result('fio-ash')['iops'] > 25000, 'the guest was too slow to show anything'
verdict(sizes['ash'] == sorted(sizes['ash']) and sizes['ash'][-1] > 14, 'the log only grows', 'the log is compacted')
