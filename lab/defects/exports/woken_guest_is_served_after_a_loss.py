"""A Linux guest on birch writes a block through vhost-user-blk, and does not flush it yet. The disk's owner, ash, loses power, and mostly that write.
Either way the guest must get errors until it reboots (P2, Q3), although it suspends to RAM and wakes.

It needs exports_rig.py and qemu_rig.py.

    (nothing)     some process has had one failed read before the sleep. The writer then calls fsync
    stale-read    the woken guest reads the first sector and then its block
    migrates      the guest has had no error, and is migrated while it sleeps
    restarts      as with nothing, but the guest's agent has restarted since the write
    no-firmware   as with nothing, but the firmware opens none of the guest's disks
    control       the guest does not sleep"""
import fcntl
import os
import signal
import struct
import time

from rigs import qemu_rig as rig


def mount(): rig.sh('mount -o loop,commit=300 ash.device ash')
rig.sh('mkdir ash && truncate -s 600M ash.device && mkfs.ext4 -q -b 4096 ash.device'); mount(); rig.mounts.append('ash')
site = rig.Site('ash', 'birch', 'cedar'); vm = rig.Machine(site, processors=1, options='-boot strict=on' if 'no-firmware' in rig.sys.argv else '')
rig.tw('disk create db --size 16M --host ash --vm web'); vm.start('birch', 'db')
def write(text, block): assert vm.run(f'yes {text} | dd of=/dev/vda bs=4096 seek={block} count=1 iflag=fullblock oflag=direct status=none') == 0
def fsync(): return vm.run('dd if=/dev/zero of=/dev/vda count=0 conv=notrunc,fsync status=none')
def stored(): return bytes(rig.open_nbd(f'nbd://{site.ip("ash")}:7600/follow/db').pread(4096, 9 * 4096)[:3])
assert vm.run('exec 7</dev/vda') == 0
write('old', 1); assert fsync() == 0; time.sleep(3)
write('new', 9); assert stored() == b'new'
if 'restarts' in rig.sys.argv: site.restart('birch', signal.SIGTERM); assert vm.run('dd if=/dev/vda of=/dev/null skip=80 count=1 iflag=direct status=none') == 0
root = os.open(f'{rig.ROOT}/ash', os.O_RDONLY); site.daemons['ash'].send_signal(signal.SIGSTOP)
fcntl.ioctl(root, 0x8004587d, struct.pack('I', 2)); os.close(root)  # EXT4_IOC_SHUTDOWN, which writes nothing more.
site.end('ash'); rig.await_('the unmount', lambda: not rig.sh('umount ash', False).returncode); mount(); site.start('ash')
assert rig.until(lambda: rig.run('disk attach db --host birch').returncode == 0, 20), rig.run('alerts').said
def read(block): return vm.run(f'dd if=/dev/vda of=/tmp/block bs=4096 skip={block} count=1 iflag=direct status=none')
is_stale_read = 'stale-read' in rig.sys.argv
if not is_stale_read and 'migrates' not in rig.sys.argv: assert read(100) == 1
if not rig.IS_CONTROL:
    vm.run('echo deep >/sys/power/mem_sleep; echo mem >/sys/power/state', 1)
    rig.await_('the guest to sleep', lambda: vm.status('birch') == 'suspended')
    if 'migrates' in rig.sys.argv: rig.sh(f'TIDEWATER_VM=web TIDEWATER_DISKS=db TIDEWATER_FROM=birch TIDEWATER_TO=cedar {rig.EXAMPLE} migrate'); vm.host = 'cedar'
    vm.qmp('system_wakeup')
    rig.await_('the guest to wake', lambda: vm.run('true', 3) == 0)
assert vm.console().count('booted') == 1
if is_stale_read:
    read(0); status = read(9)
    story = f'the guest\'s read of its block exits {status}, and has what it wrote: {vm.run("grep -q new /tmp/block") == 0}'
else:
    status = fsync()
    story = f'the guest\'s first fsync since its write exits {status}, and the disk has {stored()} where it wrote new'
assert status is not None
rig.verdict(status == 0, story, story)
