#!/usr/bin/python3 -B
"""A backup is open on the standby on birch, but its reader is not connected just now. Birch is evacuated, goes on serving the backup, and is called safe to power off.
Powering it off ends the backup. The documents allow an evacuation to end a backup, but no command says that there is one.
Right: birch is not safe while it serves the backup, or the dry run, the evacuation or `host wait` mentions the backup, in a warning or a refusal.
With `control` the backup has been ended first."""
import re

from rigs.cluster import *

for name in 'ash', 'birch', 'cedar': agent(name, size='200M')
start(); create('db', 'ash', 20); protect('db', 'birch')
uri = tw('backup begin db --name nightly')['disks'][0]['uri']
def is_served():
    try: reader = nbd.NBD(); reader.connect_uri(uri); reader.pread(4096, 0); reader.shutdown(); return True
    except nbd.Error: return False
if ':7602/' not in uri or not is_served(): cannot('birch does not serve the backup')
if IS_CONTROL: tw('backup end db --name nightly')
for line in 'evacuate --host birch --dry-run', 'evacuate --host birch --wait', 'host wait birch --safe':
    done = run(line, 30)
    if re.search('backup|nightly', done.said, re.IGNORECASE): verdict(False, '', f'`{line}` mentions the backup')
    if done.returncode not in (0, 1, 124): cannot(done.said)
verdict(done.returncode == 0 and is_served(), 'birch is safe to power off while it serves an open backup, and no command mentions that', 'no backup is served by a host that is safe')
