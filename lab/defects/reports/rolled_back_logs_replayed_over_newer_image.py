"""The agent's own device goes back to a snapshot, while an imported image on another volume stays current. The agent then replays the snapshot's
staging log over that image, and so destroys flushed writes which the rollback had not touched and which no other copy has.

It does so as it opens the copy, before any roll call, although the image's sync counter is far ahead of the stored one. An operator who then
takes the file, or follows the alert, gets a disk that never existed: all of it is new, except for some old blocks.

The disk is tracked here because a backup of it was once taken. With the argument `control` it is not, and the file keeps every write.
Works with the release binary."""
import os, sys
from rigs import in_place
from rigs import drive; import nbd; from rigs import rig; import sys, threading, time
from rigs.drive import connect, sh
SIZE, OLD, NEW = 8 << 20, b'\x11', b'\x77'
ash = drive.Drive('ash', '256M')
sh(f'mkdir {rig.ROOT}/images'); path = f'{rig.ROOT}/images/db.raw'; open(path, 'wb').write(OLD * SIZE)
OPTIONS = ['--allow-import', f'{rig.ROOT}/images']
rig.start(*OPTIONS)
rig.tw(f'disk import db --path {path} --host ash'); in_place.upgrade(rig.tw)
if sys.argv[1:] != ['control']: rig.tw('backup begin db --name monday'); rig.tw('backup end db --name monday')
h = rig.conn('birch', 'follow/db')
for at in range(0, 1 << 20, 4096): h.pwrite(OLD * 4096, at)
sh(f'fsfreeze -f {ash.dir}; cp --sparse=always {ash.backing} {ash.backing}.snapshot; fsfreeze -u {ash.dir}')
for _ in range(3): h.pwrite(NEW * SIZE, 0); h.flush(); time.sleep(1.2)
h.shutdown()

rig.agents['ash']['p'].terminate(); rig.agents['ash']['p'].wait(); ash.unmount()
assert open(path, 'rb').read() == NEW * SIZE
sh(f'cp --sparse=always {ash.backing}.snapshot {ash.backing}'); ash.mount(); rig.agent('ash', *OPTIONS); time.sleep(6)
count = lambda data: sum(data[at:at + 4096] != NEW * 4096 for at in range(0, SIZE, 4096))
old = count(open(path, 'rb').read())
print(f'{old} of {SIZE // 4096} flushed blocks of the file are old again; alerts: {[a["message"] for a in rig.tw("alerts")]}')
drive.verdict(old, 'a rolled-back staging log was replayed over flushed writes', 'the image kept its flushed writes')
