#!/usr/bin/python3 -B
"""The only controller is paused for longer than its lease, 25 times, and is elected again as it wakes. It sometimes does not notice that its term had ended, and so
keeps what it had heard before. That shows best on a busy machine. Right: each pause ends a term. With `control` the controller stays awake, and etcd is paused."""
import signal
import time
from pathlib import Path

from rigs.cluster import BIN, IS_CONTROL, ROOT, await_, mount, spawn, until, verdict


def terms() -> int: return Path(ROOT, 'log').read_text().count('this controller leads')
mount('etcd', '-t tmpfs none')
etcd, controller = spawn('etcd --data-dir etcd/data'), spawn(f'{BIN} controller --listen 127.0.0.1:7400 --store etcd://127.0.0.1:2379')
await_('an election', terms)
def is_missed() -> bool:
    before, victim = terms(), etcd if IS_CONTROL else controller
    victim.send_signal(signal.SIGSTOP); time.sleep(4); victim.send_signal(signal.SIGCONT)
    return not until(lambda: terms() > before, 5)
missed = sum(is_missed() for _ in range(25))
verdict(missed, f'the controller missed the end of {missed} terms', 'each pause ended a term')
