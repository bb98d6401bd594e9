"""An open backup holds 300 MiB of overwritten data, and its disk is now idle. Another guest of the host then writes 300 MiB, for which there
is room only without that. The backup must be given up when its host is about to run out of space, and guests must not be affected."""
from rigs.exports import *
file_system('ash', '1G', 'mkfs.ext4 -q -b 4096 -m 0'); start(names=('ash',))
def fill(disk, byte):
    guest = conn('ash', disk)
    for at in range(0, 300 << 20, 4 << 20): guest.pwrite(byte * (4 << 20), at)
    guest.flush()
for disk in 'db', 'web': tw(f'disk create {disk} --size 300M --host ash')
tw('disk create ballast --size 60M --host ash'); [conn('ash', 'ballast').pwrite(b'x' * (20 << 20), at << 20) for at in (0, 20, 40)]
fill('db', b'a'); uri = tw('backup begin db --name monday')['disks'][0]['uri']; fill('db', b'b'); time.sleep(1)
assert open_backup(uri).pread(512, 0)[:1] == b'a'
def tries():
    try: fill('web', b'w'); return 'succeeds'
    except nbd.Error as error: return f'fails: {error.string}'
first = tries(); time.sleep(10); second = tries(); ended = run('backup end db --name monday').returncode
print(f'the other guest\'s write {first}. After 10 s it {second}. `backup end` exits {ended}'); time.sleep(2)
assert tries() == 'succeeds', 'the guest has no room even without the backup'
verdict(second != 'succeeds', 'a guest gets ENOSPC while a backup keeps the space', 'the backup makes room')
