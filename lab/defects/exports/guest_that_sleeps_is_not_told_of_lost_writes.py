"""A Linux guest on birch writes a block through vhost-user-blk, and does not flush it yet. The disk's owner, ash, loses power and that write.
The guest suspends to RAM and wakes, as with `virsh dompmsuspend`, which resets its device. The agent takes that for a reboot. So the guest's
fsync succeeds, although the write is gone and it has never had an error. It must get errors until it reboots (P2, Q3).

It needs exports_rig.py and qemu_rig.py.

    control       the guest does not sleep
    reads-first   it reads the first sector as soon as it has woken, as a boot does"""
import fcntl
import os
import signal
import struct
import time

from rigs import qemu_rig as rig


def mount(): rig.sh('mount -o loop,commit=300 ash.device ash')
rig.sh('mkdir ash && truncate -s 600M ash.device && mkfs.ext4 -q -b 4096 ash.device'); mount(); rig.mounts.append('ash')
site = rig.Site('ash', 'birch'); vm = rig.Machine(site, processors=1)
rig.tw('disk create db --size 16M --host ash --vm web'); vm.start('birch', 'db')
def write(text, block): assert vm.run(f'yes {text} | dd of=/dev/vda bs=4096 seek={block} count=1 iflag=fullblock oflag=direct status=none') == 0
def fsync(): return vm.run('dd if=/dev/zero of=/dev/vda count=0 conv=notrunc,fsync status=none')
def stored(): return bytes(rig.open_nbd(f'nbd://{site.ip("ash")}:7600/follow/db').pread(4096, 9 * 4096)[:3])
assert vm.run('exec 7</dev/vda') == 0
write('old', 1); assert fsync() == 0; time.sleep(3)
write('new', 9); assert stored() == b'new'
root = os.open(f'{rig.ROOT}/ash', os.O_RDONLY); site.daemons['ash'].send_signal(signal.SIGSTOP)
fcntl.ioctl(root, 0x8004587d, struct.pack('I', 2)); os.close(root)  # EXT4_IOC_SHUTDOWN, which writes nothing more.
site.end('ash'); rig.await_('the unmount', lambda: not rig.sh('umount ash', False).returncode); mount(); site.start('ash')
assert rig.until(lambda: rig.run('disk attach db --host birch').returncode == 0, 20), rig.run('alerts').said
if not rig.IS_CONTROL:
    vm.run('echo deep >/sys/power/mem_sleep; echo mem >/sys/power/state', 1)
    rig.await_('the guest to sleep', lambda: vm.status('birch') == 'suspended'); vm.qmp('system_wakeup')
    rig.await_('the guest to wake', lambda: vm.run('true', 3) == 0)
assert vm.console().count('booted') == 1
if 'reads-first' in rig.sys.argv: vm.run('dd if=/dev/vda of=/dev/null count=1 iflag=direct status=none')
status = fsync(); assert status is not None
story = f'the guest\'s fsync exits {status}, the disk has {stored()} where it wrote new, and its kernel has logged {vm.console().count("I/O error")} errors'
rig.verdict(status == 0, story, story)
