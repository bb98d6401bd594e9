"""A guest rewrites its 96 MiB disk at random, at twice what its host's link carries, and the operator adds an asynchronous standby.
The link could send the whole disk in 8 s. The standby must get a recovery point within 90 s, or else an alert must name the disk,
because the disk has no protection meanwhile."""
from rigs.hosts import *
ctl, ash, birch = Host('ctl', 'controller'), Host('ash', options=['--uplink', '100Mbit']), Host('birch')
start_all(); tw('disk create db --size 96M --host ash')
guest = ash.connect(); [guest.pwrite(os.urandom(16 << 20), n << 24) for n in range(6)]; guest.flush()
pattern = os.environ.get('PATTERN', '--rw=randwrite --bs=4k --rate=25m')
ash.running['fio'] = sp.Popen(f'fio --thread --name=guest --ioengine=nbd --uri=nbd://{ash.ip}:7600/db {pattern} --iodepth=8 --norandommap --refill_buffers --time_based --runtime=100'.split(), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
time.sleep(1); tw('standby add db --to birch')
began, standby = now(), None
while now() < began + 90 and (standby := show()['standby'])['state'] == 'seeding':
    print(f'{now() - began:3.0f} s: seeding, {standby["bytes_remaining"] >> 20} MiB remain, alerts: {alerts()}'); time.sleep(5)
assert ash.running['fio'].poll() is None, 'the guest has ended'
verdict(standby['state'] == 'seeding' and not any(a['disk'] == 'db' for a in tw('alerts')),
        'after 90 s the standby has no recovery point, and no alert says so', f'the standby is {standby["state"]}, with the alerts {alerts()}')
