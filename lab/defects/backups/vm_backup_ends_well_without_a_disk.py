"""`backup end --vm` looks only at the disks that are in the VM by then. One that has left it meanwhile is not checked, so the command exits 0
although that disk's export was given up, and its reads have failed. The disk is deleted, or with `label` its export passes `--max-space` and it is
taken out of the VM. With `control`, the export passes `--max-space` and the disk stays in the VM."""
from rigs.operator_rig import *
begin('ash')
for disk in ('root', 'data'): tw(f'disk create {disk} --size 16M --host ash --vm web'); put(disk, b'1' * (8 << 20))
exports = {e['disk']: e['uri'] for e in tw('backup begin --vm web --name monday --max-space 1M')['disks']}
h = nbd.NBD(); h.connect_uri(exports['data']); assert reads(h) == ord('1')
if CONTROL or 'label' in sys.argv: put('data', b'2' * (8 << 20))
if not CONTROL: tw('disk set data --no-vm' if 'label' in sys.argv else 'disk delete data --force')
assert until(lambda: reads(h, 1) is None, 10), 'the export was not given up'
ended = run('backup end --vm web --name monday'); print('backup end: exit', ended.returncode, ended.stdout.split())
verdict(ended.returncode == 0, '`backup end` exits 0 for a backup whose export was given up', '`backup end` has failed')
