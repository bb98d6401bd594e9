#!/usr/bin/python3 -B
"""A disk has no guest, and gets a sync standby whose agent keeps pausing for 0.9 s. In `control` the pauses last 0.3 s.
Right: the owner keeps its epoch, since nobody is waiting and no silence has lasted 1.5 s."""
from rigs.cluster import *

agent('ash', size='200M'); birch = agent('birch', size='200M'); start(); dropped = []
for disk in ('one', 'two', 'three'):
    create(disk, 'ash', 16, 1); epoch = show(disk)['epoch']; adding = spawn(f'{BIN} standby add {disk} --to birch --sync')
    def is_current(disk=disk): return (show(disk)['standby'] or {}).get('state') == 'current'
    for _ in range(60):
        birch.send_signal(signal.SIGSTOP); end = time.monotonic() + (0.3 if IS_CONTROL else 0.9); is_done = is_current()
        time.sleep(max(0, end - time.monotonic())); birch.send_signal(signal.SIGCONT); time.sleep(0.0005)
        if is_done: break
    adding.wait(); await_('the standby', is_current); time.sleep(1)
    if show(disk)['epoch'] != epoch and sh(f'grep -q "disk={disk} .*host does not answer" log', False).returncode == 0: dropped.append(disk)
verdict(dropped, f'the standbys of {dropped} were given up, although no guest was waiting', 'no standby was given up early')
