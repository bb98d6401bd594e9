"""Version 9 has imported a file in place, on the file system of the agent's --data, and the agents now run version 11. The operator copies the file with `cp -a`
while the agent is stopped. The guest then flushes a write. Ten seconds later the agent is killed, and the older file is put back with `cp -a`. This version then starts.

The disk serves the old data, with no alert, although the file's time is older than the write. docs/disks.md and P114 say that the copy is quarantined.
With the argument `sync` the disk has a current sync standby, and the guest keeps rewriting 64 KiB elsewhere, as in a journal. The standby is then overwritten too.
In the control the file is on a file system of its own. It needs a debug build, which can hold the file in place."""
import os
import sys
from pathlib import Path

from rigs.probe_rig import *

# isort: split
from rigs import cluster_rig, releases

ENV['TIDEWATER_HOLD_AT'] = 'own-image'
cluster_rig.BIN = releases.version_9_binary(); ash, birch = fleet('ash birch', size='200M')
if 'control' in sys.argv: ash.drives.append(Drive(f'{ROOT}/volume', '64M', 'ext4'))
file = f'{ash.drives[-1].dir}/a.raw'; Path(file).write_bytes(b'1' * 2 * MIB); tw(f'disk import a --path {file} --host ash')
for m in machines.values(): stop(m)
cluster_rig.BIN = releases.previous_binary(); having('controller')[0].start(); cluster_rig.BIN = releases.version_11_binary(); start_all()
time.sleep(3); file = image('a', ash)
if 'sync' in sys.argv: protect('a', birch)
stop(ash); sh(f'cp -a {file} {ROOT}/old'); ash.start(); time.sleep(4); write_all(follow('a'), b'2' * 4096, MIB)
if 'sync' in sys.argv:
    for n in range(16): write_all(follow('a'), os.urandom(4096), 4096 * n); time.sleep(0.5)
    Writer(follow('a'), 65536, 0)
time.sleep(10); assert 'sync' not in sys.argv or is_current('a')
ash.kill(); sh(f'cp -a {ROOT}/old {file}'); cluster_rig.BIN = BIN
for m in machines.values(): stop(m)
start_all(); time.sleep(7)
served, standby = (works(lambda: read(open_uri(uri(host, 'a')), 512, MIB, 2)[:1]) for host in (ash, birch))  # noqa: B023
leave(1, f'DEFECT: 2 was flushed, but the disk serves {served}. The standby has {standby}. Alerts: {kinds()}') if served == b'1' else leave(0, f'ok: it serves {served}. Alerts: {kinds()}')
