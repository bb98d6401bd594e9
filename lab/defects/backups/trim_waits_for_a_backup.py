#!/usr/bin/python3 -B
"""The owner of a full disk of 1 GiB serves a backup, and the guest trims the disk, writes 16 MiB and flushes. The owner first copies all the trimmed data
aside for the backup, and the guest waits for that. The owner's drive takes 10 ms for a request, for the first 30 s.
Right: the guest waits less than 15 s (with no backup, about 1.5 s), and the backup still reads the old data or fails its reads.
With `control` there is no backup. It needs gcc and /dev/fuse, for the slow drive of rigs/drive.py."""
from rigs.cluster import *

os.environ['DRIVE_INSIDE'] = '1'
import threading

from rigs.drive import Drive

drive = Drive('ash', '3G'); atexit.register(stop_all); os.symlink(drive.dir, f'{ROOT}/ash')
agent('ash'); start(); create('db', 'ash', 1024 + 16, 1024)
guest = connect('db'); old = guest.pread(MIB, 1000 * MIB)
if not IS_CONTROL: backup = nbd.NBD(); backup.connect_uri(tw('backup begin db --name nightly')['disks'][0]['uri'])
time.sleep(4); drive['delay_micros'] = 10000; data, began = os.urandom(MIB), time.monotonic()
relief = threading.Timer(30, drive.__setitem__, ('delay_micros', 0)); relief.daemon = True; relief.start()
guest.trim(1024 * MIB, 0)
for at in range(1024, 1024 + 16): guest.pwrite(data, at * MIB)
guest.flush(); seconds = time.monotonic() - began; relief.cancel(); drive['delay_micros'] = 0
try:
    if not IS_CONTROL and backup.pread(MIB, 1000 * MIB) != old: verdict(True, 'the backup reads other data after the trim')
except nbd.Error: print('the backup has been given up')
state = f'a trim, 16 MiB of writes elsewhere on the disk and a flush took {seconds:.1f} s'
verdict(seconds > 15, state, state)
