"""The owner has lost the file of a snapshot's old blocks, so only the standby holds the snapshot, as `snapshot_lost` says. The registry is then lost, and the controller starts on an empty store.
It learns the snapshot from the standby's copy, and a moment later stops believing that copy. The copy then expires as the remains of an aborted move do, after
`--keep-abandoned`, which is ten minutes by default and 3 s here. That deletes the snapshot.

P271 says that a snapshot outlasts the loss of the registry, and that a copy which may be the last to hold it stays until it is deleted. With `control` the standby is removed instead,
which also retires its copy."""
import shutil

from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch'); controller = start('--keep-abandoned 3s')
tw('disk create db --size 16M --host ash'); guest = ash.connect('db'); old = fill(guest, 16)
tw('standby add db --to birch --sync'); await_('the standby', lambda: in_sync('db'))
export = tw('snapshot create db --name only')['disks'][0]['uri'].split('/', 3)[3]
fill(guest, 1); guest.shutdown(); time.sleep(3); ash.kill(); os.remove(next(Path(ash.dir).rglob('layer.0'))); ash.boot()
await_('the alert', lambda: 'snapshot_lost' in alerts()); assert read_disk(birch, export) == old
if IS_CONTROL: tw('standby remove db')
else: controller.kill(); shutil.rmtree(f'{ROOT}/store'); controller.boot()
until(lambda: not os.listdir(f'{birch.dir}/copies'), 45, 1); time.sleep(2)
say(os.listdir(f'{birch.dir}/copies'), [it['message'] for it in tw('alerts')])
verdict(all(read_disk(host, export, 8) != old for host in (ash, birch)), 'the last copy that held the snapshot has been deleted', 'the snapshot can still be read')
