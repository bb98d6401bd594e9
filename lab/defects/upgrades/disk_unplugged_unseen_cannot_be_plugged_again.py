"""A disk is unplugged from a QEMU while its agent has the previous release. The agent is upgraded. The disk is then detached, attached again and
plugged into the same QEMU, which is taken for a fenced one, and gets no run. It needs exports_rig.py and qemu_rig.py.

    control   the agent is upgraded before the disk is unplugged
    stopped   like the control, but the agent is stopped while the disk is unplugged"""
from rigs import qemu_rig as rig

site = rig.Site('ash', binary=rig.os.path.abspath(rig.os.environ['TIDEWATER_PREVIOUS_BINARY']))
def upgrade():
    for name in 'controller', 'ash': site.binary[name] = rig.BIN; site.restart(name, rig.signal.SIGTERM)
    rig.time.sleep(3); site.await_hosts()
def plug():
    address = {'type': 'unix', 'data': {'path': rig.tw('disk attach data --host ash')['socket']}}
    assert not vm.qmp('chardev-add', id='data', backend={'type': 'socket', 'data': {'addr': address, 'server': False, 'reconnect': 1}})
    assert not vm.qmp('device_add', driver='vhost-user-blk-pci', id='plugged', chardev='data')
    return vm.run('until [ -e /dev/vdb ]; do sleep 1; done; dd if=/dev/zero of=/dev/vdb bs=4k count=1 conv=fsync status=none')
def unplug():
    assert not vm.qmp('device_del', id='plugged')
    rig.await_('the unplugging', lambda: not vm.qmp('chardev-remove', id='data'))
is_stopped = 'stopped' in rig.sys.argv
if rig.IS_CONTROL or is_stopped: upgrade()
vm = rig.Machine(site, processors=1)
for disk in 'db', 'data': rig.tw(f'disk create {disk} --size 16M --host ash')
vm.start('ash', 'db'); assert plug() == 0
if is_stopped: site.end('ash', rig.signal.SIGTERM)
unplug(); rig.time.sleep(1)
if not rig.IS_CONTROL: upgrade()
rig.tw('disk detach data --host ash --force')
rig.verdict(plug() != 0, 'the disk was unplugged before it was detached, and now gives only errors', 'the guest writes')
