"""One of a host's drives stops completing writes. (Its file system, on a loop device of this story, is frozen.) The runbook says that
`drive_unavailable` then shows "no response". But the agent's probe only looks a path up and opens a file, which the kernel answers from
memory. So a guest hangs with no alert at all, the drive is shown as sound, and new disks are still placed on it."""
import os, sys
if not os.environ.get('OWN_MOUNTS'): os.execvpe('unshare', ['unshare', '-m', '--propagation', 'private', sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS='1'))
from rigs.controllers import *
def sh(line): sp.run(line, shell=True, check=True)
drive = f'{ROOT}/nvme1'
sh(f'set -e; mkdir {drive}; truncate -s 300M {drive}.dev; mkfs.ext4 -q {drive}.dev; mount -o loop {drive}.dev {drive}; mkdir {drive}/tidewater'); rig.mounts.append(drive)
sh(f'set -e; mkdir {ROOT}/ash; mount -t tmpfs -o size=100M none {ROOT}/ash'); rig.mounts.append(f'{ROOT}/ash')
controller(); agent('ash', '--drive', f'{drive}/tidewater'); hosts_up('ash')
assert until(lambda: all(d['id'] for d in tw('host drives ash')), 10)
assert drive in tw('disk create db --size 16M --host ash')['copies'][0]['path']
guest = conn('ash', 'db'); guest.pwrite(b'x' * 4096, 0, nbd.CMD_FLAG_FUA)
sh(f'fsfreeze -f {drive}')
try:
    cookie = guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b'y' * 4096)), 0, flags=nbd.CMD_FLAG_FUA)
    has_alert = until(alerts, 45, 0.5); guest.poll(50)
    assert not guest.aio_command_completed(cookie), 'the write should hang'
    print('alerts:', alerts(), '; problems:', [d['problem'] for d in tw('host drives ash')])
    print('disk create: exit', run('disk create new --size 16M --host ash', timeout=15).returncode)
finally: sh(f'fsfreeze -u {drive}')
verdict(not has_alert, "a drive and its guest's write hung for 45 s, and no alert fired", 'an alert fired')
