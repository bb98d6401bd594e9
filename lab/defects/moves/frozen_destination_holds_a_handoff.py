#!/usr/bin/python3 -B
"""A move's destination freezes just after the cutover has reached it. With `standby`, the disk's sync standby freezes instead, and there is no move.
Right: the guest stalls for less than a second. With `control` nothing freezes. It needs a build with crash points."""
from rigs.slow_drives import *

os.mkdir(f'{ROOT}/stalls'); ENV['TIDEWATER_STALL_DIR'] = f'{ROOT}/stalls'
agent('ash', size='200M'); birch = agent('birch', size='200M'); start(); create('db', 'ash', 4); writer = Writer('db', 100, 4)
if 'standby' in sys.argv: protect('db', 'birch'); began = time.monotonic()
else:
    sh('echo 300 > stalls/destination-before-sync'); began = time.monotonic(); spawn(f'{BIN} move start db --to birch')
    await_('the cutover', lambda: not os.listdir(f'{ROOT}/stalls'))
if not IS_CONTROL: birch.send_signal(signal.SIGSTOP)
time.sleep(4); stall = writer.since(began)[1]; birch.send_signal(signal.SIGCONT); writer.check()
verdict(stall >= 1, f'the guest stalled for {stall:.2f} s', f'the guest stalled for {stall:.2f} s')
