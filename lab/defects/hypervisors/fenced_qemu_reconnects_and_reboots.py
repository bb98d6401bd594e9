"""A real QEMU is fenced while its agent is stopped, and the disk is attached to its host again. QEMU reconnects, and its guest reboots.
The agent has not seen it keep the disk, so only the lack of a new device keeps it out. It needs exports_rig.py and qemu_rig.py."""
from rigs import qemu_rig as rig

site = rig.Site('ash', 'birch'); vm = rig.Machine(site, processors=1)
rig.tw('disk create db --size 16M --host birch'); vm.start('ash', 'db')
def write(): return vm.run('dd if=/dev/zero of=/dev/vda bs=4k count=1 conv=fsync status=none')
assert write() == 0
assert vm.run('rmmod virtio_blk') == 0
site.end('ash', rig.signal.SIGTERM); rig.tw('disk attach db --host birch --force')
site.start('ash'); site.await_hosts()
rig.await_('the attachment', lambda: rig.run('disk attach db --host ash --force').returncode == 0)
site.restart('ash', rig.signal.SIGTERM); rig.time.sleep(5)
vm.qmp('system_reset'); rig.until(lambda: vm.console().count('booted') == 2, 60)
holder = rig.tw('disk show db')['holder']
rig.verdict(not holder['run'].endswith('-0'), f'the fenced QEMU has got a run: {holder}', f'it has no run after {vm.console().count("booted")} boots')
