"""The rack of ash may send 5 MB/s to other racks, and birch is in another. What ash sends is counted on its interface, and must stay within the cap
while birch makes a disk from a template of 64 MiB on ash, and while birch, after losing its storage, is rebuilt from a sync standby on ash.
As a control, the first copy of a standby between the same hosts is measured too."""
from rigs.hosts import *
CAP = 5_000_000
ctl, ash, birch = Host('ctl', 'controller'), Host('ash'), Host('birch')
start_all(); tw(f'rack set {ash.rack} --uplink {CAP}B')
def make(disk, host):
    tw(f'disk create {disk} --size 64M --host {host.name}'); guest = host.connect(disk)
    [guest.pwrite(os.urandom(16 << 20), n << 24) for n in range(4)]; guest.flush(); guest.shutdown()
def sent(): return int(open(f'/proc/{ash.running["agent"].pid}/net/dev').read().split('eth0:')[1].split()[8])
def rate_of(what, begin):
    before = sent(); background(begin); time.sleep(6); amount = sent() - before
    print(f'{what}: ash sent {amount / 1e6:.0f} MB in 6 s')
    return amount / 6
make('template', ash); time.sleep(3)
rates = {'a copy of a template': rate_of('template', lambda: run('disk create copy --from template --host birch'))}
tw('disk delete copy --force')
assert rate_of('control', lambda: run('standby add template --to birch')) < 1.2 * CAP, 'the cap does not hold for a standby either'
tw('disk delete template --force'); make('db', birch); protect(ash)
birch.kill(); shutil.rmtree(f'{birch.dir}/agent'); rates['a rebuild'] = rate_of('rebuild', birch.start)
too_fast = [what for what, rate in rates.items() if rate > 1.5 * CAP]
verdict(too_fast, f'{" and ".join(too_fast)} sent over 45 MB in 6 s out of a rack that is capped at 5 MB/s', 'both kept within the cap')
