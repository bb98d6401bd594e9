"""A guest on a full drive has waited in vain for a stale copy to give way, because that disk's owner was dead. The owner comes back and is
sound. The guest's next write must get the stale copy's space. With `control` the guest does not write while the owner is dead."""
from rigs.checksum_rig import *

ash, birch = Host('ash', '--reserve 8M', size='200M'), Host('birch', '--reserve 8M'); start()
tw('disk create old --size 48M --host ash'); put('old', random.randbytes(48 * MIB))
tw('disk create tenant --size 64M --host ash'); tw('move start old --to birch --wait')
stale, drive = path('old', 'ash'), os.statvfs(ash.dir)
sh(f'fallocate -l {drive.f_bavail * drive.f_frsize - 24 * MIB} {ash.dir}/filler')
def listed(name): return next(host for host in tw('host list') if host['name'] == name)
def fits():
    h = guest('tenant')
    try:
        for at in range(40): h.pwrite(random.randbytes(MIB), at * MIB); h.flush()
    except nbd.Error: return False
    finally: h.shutdown()
    return True

birch.kill(); await_('its silence', lambda: not listed('birch')['up'])
assert IS_CONTROL or not fits()
assert os.path.exists(stale)
time.sleep(5); birch.boot()
await_('a sound owner', lambda: show('old')['serving'] and (listed('ash')['space']['reclaimable_bytes'] or not os.path.exists(stale))); time.sleep(3)
verdict(not fits(), 'a guest gets ENOSPC beside a stale copy whose disk has a sound owner', 'the stale copy has given way')
