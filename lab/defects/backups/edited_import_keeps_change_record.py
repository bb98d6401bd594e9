"""A disk is an imported image, and has a backup. While its agent is stopped in good order, QEMU opens the file and writes to it. The agent
starts, and sees that QEMU has the file. Once QEMU has gone, the next incremental backup must restore exactly, be a full one, or be refused."""
import os, sys
from rigs import in_place
from rigs.exports import *
path = f'{ROOT}/db.raw'; open(path, 'wb').write(b'a' * (16 << 20))
start(names=('ash',)); tw(f'disk import db --path {path} --host ash'); in_place.upgrade(tw)
first = read_all(open_backup(tw('backup begin db --name monday')['disks'][0]['uri'])); tw('backup end db --name monday')
agents['ash']['p'].terminate(); agents['ash']['p'].wait()
qemu = spawn(['qemu-io', '-f', 'raw', '-c', 'write -P 98 1M 1M', '-c', 'flush', '-c', 'sleep 5000', path], 'qemu')
assert until(lambda: open(path, 'rb').read(2 << 20)[-1] == 98, 5)
agent('ash'); until(lambda: tw('alerts'), 4); print('while QEMU has the file:', [alert['message'] for alert in tw('alerts')]); qemu.wait()
begun = []
if not until(lambda: begun.extend(tw('backup begin db --name tuesday --since monday')['disks']) or True, 20, 0.5): verdict(False, '', 'the backup is refused')
missed = differing(restore(first, begun[0]['uri'], 'monday'), read_all(open_backup(begun[0]['uri'])))
print(f'changed_bytes is {begun[0]["changed_bytes"]}, and the alerts are {[alert["kind"] for alert in tw("alerts")]}')
verdict(missed, f'the chain restores {len(missed)} blocks wrongly, and every later incremental backup inherits that', 'the chain restores exactly')
