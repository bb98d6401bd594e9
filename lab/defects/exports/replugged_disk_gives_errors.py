"""A Linux guest on birch has a boot disk and a data disk on vhost-user-blk. The data disk's owner, ash, loses power, and the guest gets
an error from it. The operator unplugs that disk, closes its socket and plugs it in anew. The guest has then dropped all that it knew
of the disk, and must be served.

It needs exports_rig.py and qemu_rig.py.

    control   the firmware opens neither disk"""
import fcntl
import os
import signal
import struct

from rigs import qemu_rig as rig


def mount(): rig.sh('mount -o loop,commit=300 ash.device ash')
rig.sh('mkdir ash && truncate -s 600M ash.device && mkfs.ext4 -q -b 4096 ash.device'); mount(); rig.mounts.append('ash')
site = rig.Site('ash', 'birch'); vm = rig.Machine(site, processors=1, options='-boot strict=on' if rig.IS_CONTROL else '')
rig.tw('disk create boot --size 16M --host birch --vm web'); rig.tw('disk create db --size 16M --host ash --vm web'); vm.start('birch', 'boot db')
def write(): return vm.run('dd if=/dev/zero of=/dev/vdb bs=4096 seek=9 count=1 oflag=direct conv=fsync status=none')
assert write() == 0
root = os.open(f'{rig.ROOT}/ash', os.O_RDONLY); site.daemons['ash'].send_signal(signal.SIGSTOP)
fcntl.ioctl(root, 0x8004587d, struct.pack('I', 2)); os.close(root)  # EXT4_IOC_SHUTDOWN, which writes nothing more.
site.end('ash'); rig.await_('the unmount', lambda: not rig.sh('umount ash', False).returncode); mount(); site.start('ash')
assert rig.until(lambda: rig.run('disk attach db --host birch').returncode == 0, 20); assert write() == 1
assert vm.qmp('device_del', id='/machine/peripheral-anon/device[1]') == {}
rig.await_('the unplugging', lambda: vm.run('test -b /dev/vdb') == 1 and vm.qmp('chardev-remove', id='disk1') == {})
address = {'type': 'unix', 'data': {'path': rig.tw('disk attach db --host birch')['socket']}}
assert vm.qmp('chardev-add', id='again', backend={'type': 'socket', 'data': {'addr': address, 'server': False}}) == {}
assert vm.qmp('device_add', driver='vhost-user-blk-pci', chardev='again') == {}
rig.await_('the new device', lambda: vm.run('test -b /dev/vdb') == 0)
status = write(); assert status is not None
story = f'the first write to the new device exits {status}'
rig.verdict(status != 0, story, story)
