#!/usr/bin/python3 -B
"""Four guests each want 50 scattered writes a second, and flush after every 16. Their drive slows to 100 reads or writes a second, and its host is evacuated.
Right: their longest stall is then at most twice what it was before the order, plus a second."""
from rigs.slow_drives import *

drive = agent_on_drive('ash'); agent('birch', size='900M'); start(); disks = [f'db{number}' for number in range(4)]
for disk in disks: create(disk, 'ash', 64)
writers = [Writer(disk, 50, 16) for disk in disks]
drive['delay_micros'] = drive['read_delay_micros'] = 10000
began = time.monotonic(); time.sleep(20); before = max(writer.since(began)[1] for writer in writers)
began = time.monotonic(); done = run('evacuate --host ash --wait', 240)
during, seconds = max(writer.since(began)[1] for writer in writers), time.monotonic() - began
drive['delay_micros'] = drive['read_delay_micros'] = 0
for writer in writers: writer.check()
state = f'the longest stall was {before:.1f} s before the order and {during:.1f} s after it, and `evacuate` exited {done.returncode} after {seconds:.0f} s'
verdict(done.returncode or during > 2 * before + 1, state, state)
