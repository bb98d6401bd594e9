"""A Linux guest on birch has a data disk, which its firmware leaves alone, as under libvirt's `-boot strict=on`. It has flushed all its writes,
and its agent restarts. Later the disk's owner, ash, loses power, and the guest reboots. That looks just like waking, so it still gets errors.
It must be served once firmware has opened one of its disks, or it has a new hypervisor.

It needs exports_rig.py and qemu_rig.py.

    flushed          the agent does not restart, so it knows that the guest has lost nothing, and must serve it
    unflushed        the agent does not restart, and the guest has an unflushed write
    boot-disk        the same, and it has a second disk, which its firmware does open
    new-hypervisor   the guest is started anew in place of its reboot"""
import fcntl
import os
import signal
import struct
import time

from rigs import qemu_rig as rig


def mount(): rig.sh('mount -o loop,commit=300 ash.device ash')
rig.sh('mkdir ash && truncate -s 600M ash.device && mkfs.ext4 -q -b 4096 ash.device'); mount(); rig.mounts.append('ash')
site = rig.Site('ash', 'birch'); vm = rig.Machine(site, processors=1, options='-boot strict=on')
has_boot_disk = 'boot-disk' in rig.sys.argv
rig.tw('disk create db --size 16M --host ash --vm web')
if has_boot_disk: rig.tw('disk create root --size 16M --host birch --vm web')
vm.start('birch', 'db root' if has_boot_disk else 'db')
if has_boot_disk: assert vm.qmp('qom-set', path='/machine/peripheral-anon/device[1]', property='bootindex', value=1) == {}
def write(text, block): assert vm.run(f'yes {text} | dd of=/dev/vda bs=4096 seek={block} count=1 iflag=fullblock oflag=direct status=none') == 0
def fsync(): return vm.run('dd if=/dev/zero of=/dev/vda count=0 conv=notrunc,fsync status=none')
assert vm.run('exec 7</dev/vda') == 0
write('old', 1); assert fsync() == 0; time.sleep(3)
if 'unflushed' in rig.sys.argv or has_boot_disk: write('new', 9)
elif 'flushed' not in rig.sys.argv: site.restart('birch', signal.SIGTERM)
assert vm.run('dd if=/dev/vda of=/dev/null skip=80 count=1 iflag=direct status=none') == 0
root = os.open(f'{rig.ROOT}/ash', os.O_RDONLY); site.daemons['ash'].send_signal(signal.SIGSTOP)
fcntl.ioctl(root, 0x8004587d, struct.pack('I', 2)); os.close(root)  # EXT4_IOC_SHUTDOWN, which writes nothing more.
site.end('ash'); rig.await_('the unmount', lambda: not rig.sh('umount ash', False).returncode); mount(); site.start('ash')
assert rig.until(lambda: rig.run('disk attach db --host birch').returncode == 0, 20), rig.run('alerts').said
if 'new-hypervisor' in rig.sys.argv:
    vm.end(); rig.await_('the end of its run', lambda: not rig.show('db')['holder']['process']); vm.start('birch', 'db')
else: vm.run('reboot -f -n', 0.1)
rig.await_('the second boot', lambda: vm.console().count('booted') == 2, 120)
status = vm.run('dd if=/dev/zero of=/dev/vda bs=4096 seek=9 count=1 oflag=direct conv=fsync status=none'); assert status is not None
story = f'the first write after the reboot exits {status}'
rig.verdict(status != 0, story, story)
