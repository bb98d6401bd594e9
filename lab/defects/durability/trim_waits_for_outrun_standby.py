"""A guest has outrun its async standby by a gigabyte, and then trims what it wrote and flushes. The owner first copies all that the standby lacks into
the snapshot that it is sending, and every write and flush of the guest waits for that (P43). The owner's drive takes 10 ms for a request.
With `control` the standby's agent is stopped, so the owner has the same backlog but no snapshot."""
import os, sys
from rigs.drive import *
from rigs.rig import *
MIB = 1024
drive = Drive('ash', '3G'); start('--uplink', '80Mbit', '--compression', 'off')
tw(f'disk create db --size {MIB + 256}M --host ash'); tw('standby add db --to birch'); current('db'); time.sleep(4)
def stop_standby(): agents['birch']['p'].terminate(); agents['birch']['p'].wait()
h, data = conn('ash', 'db'), os.urandom(1 << 20)
def fill(first, count):
    for at in range(first, first + count): h.pwrite(data, at << 20)
    h.flush()
stop_standby(); fill(0, MIB)
if 'control' not in sys.argv: agent('birch', '--uplink', '80Mbit', '--compression', 'off'); time.sleep(4)
fill(MIB, 256); time.sleep(8)
drive['delay_micros'] = 10000
began = time.time(); h.trim(MIB << 20, 0); h.pwrite(data[:4096], 0); h.flush(); seconds = time.time() - began
verdict(seconds > 5, f'a trim, a write and a flush took {seconds:.1f} s', f'they took {seconds:.1f} s')
