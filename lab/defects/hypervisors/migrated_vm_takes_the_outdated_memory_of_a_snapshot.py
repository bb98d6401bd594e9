"""QEMU's `savevm` and `loadvm` work on a VM that has any qcow2 drive, and leave its vhost-user disks out. In a VM that has booted where it runs,
the agent gives the outdated memory only errors. Once the VM has migrated, as in any evacuation, its run takes arriving memory again and again.
So the guest goes on from its old cache, and overwrites a block that was flushed after the snapshot (P132, the intent of P134).

It needs exports_rig.py and qemu_rig.py.

    control   the VM has not migrated"""
from rigs import qemu_rig as rig

site = rig.Site('ash', 'birch')
for host in site.names: rig.sh(f'qemu-img create -q -f qcow2 {host}.qcow2 1M')
vm = rig.Machine(site, processors=1, options=f'-drive if=none,format=qcow2,file={rig.ROOT}/{{host}}.qcow2')
rig.tw('disk create db --size 16M --host ash --vm web'); vm.start('ash', 'db')
def write(sector): return vm.run(f'yes {sector} | dd of=/dev/vda bs=512 seek={sector} count=1 iflag=fullblock conv=notrunc,fsync status=none')
def stored(sector): return any(rig.open_nbd(f'nbd://{site.ip("ash")}:7600/follow/db').pread(512, sector * 512))
def monitor(line): said = vm.qmp('human-monitor-command', **{'command-line': line}); assert not said, said
assert vm.run('exec 7</dev/vda') == 0 and write(80) == 0
if not rig.IS_CONTROL:
    rig.sh(f'TIDEWATER_VM=web TIDEWATER_DISKS=db TIDEWATER_FROM=ash TIDEWATER_TO=birch {rig.EXAMPLE} migrate'); vm.host = 'birch'
assert write(81) == 0
monitor('savevm early')
assert write(82) == 0 and stored(82)
monitor('loadvm early')
status = write(83); assert status is not None
story = f'after `loadvm` the guest\'s write exits {status}, and the sector that was flushed after the snapshot is {"there" if stored(82) else "zeroed"}'
rig.verdict(not stored(82), story, story)
