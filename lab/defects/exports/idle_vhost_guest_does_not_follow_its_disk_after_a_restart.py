"""A guest on cedar uses a disk on ash through vhost-user-blk. Cedar's agent restarts, and the hypervisor reconnects. The guest is idle while
the disk moves to birch, and cedar reaches no controller. Its next write must succeed although ash is off by then (Q9, P81). It hangs, because
the agent opens the device, and so makes a route, only at a request. It needs exports_rig.py.

    control   the guest makes one request after the restart"""
import time

from rigs import exports_rig as rig

site = rig.Site('ash', 'birch', 'cedar')
rig.tw('disk create db --size 16M --host ash')
guest = rig.vguest.Guest().connect(rig.tw('disk attach db --host cedar')['socket']); rig.started.append(guest.process.child)
assert guest.write(1) == guest.flush() == rig.vguest.OK
site.restart('cedar'); guest.close(); time.sleep(3)
guest.connect(rig.tw('disk attach db --host cedar')['socket'])
if rig.IS_CONTROL: assert guest.read() == 1
time.sleep(2); site.cut('cedar', 'controller')
rig.tw('move start db --to birch --wait'); time.sleep(5)
site.end('ash')
status = guest.write(2, seconds=30)
rig.verdict(status != rig.vguest.OK, f'the write has the status {status} after 30 s', 'the write succeeds')
