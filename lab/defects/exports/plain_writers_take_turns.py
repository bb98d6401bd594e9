"""Clients at two addresses take turns on a plain export, each with a deep queue, while the disk moves round three hosts.
Each begins while the one before is still connected and idle. No write may fail, and none may land before that one has gone (P26, P56)."""
import random
import socket
import threading

from rigs.hosts_rig import *

for name in 'abc':
    agent(name)
controller = start()
create('db', 'a')
sh('ip address add 10.9.0.1/32 dev lo; ip address add 10.9.0.2/32 dev lo')
draw, is_over, handoffs = random.Random(1), threading.Event(), []


def client(number):
    link = nbd.NBD()
    link.set_export_name('follow/db')
    link.connect_socket(socket.create_connection(('127.0.0.1', 7601 + draw.randrange(3)), source_address=(f'10.9.0.{number}', 0)).detach())
    return link


def keep_moving():
    while not is_over.is_set():
        handoffs.append(run(f'move start db --to {"bca"[len(handoffs) % 3]} --wait').returncode)


def send(link, value):
    return [link.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([value]) * 4096), block * 4096) for block in range(32)]


def poll(link, seconds):
    end = time.monotonic() + seconds
    while link.aio_in_flight() and time.monotonic() < end:
        link.poll(10)


threading.Thread(target=keep_moving, daemon=True).start()
former = client(1)
former.pwrite(bytes(4096), 0)
for turn in range(1, 21):
    guest = client(1 + turn % 2)
    cookies = send(guest, turn)
    poll(guest, draw.uniform(0, 0.6))
    if former.pread(32 * 4096, 0) != bytes([turn - 1]) * (32 * 4096):
        verdict(True, f'in turn {turn}, a write has landed while the first client was connected', '')
    former.shutdown()
    try:
        for _ in range(8):
            cookies += send(guest, turn)
            poll(guest, 0.05)
        poll(guest, 40)
        if not all(guest.aio_command_completed(it) for it in cookies):
            verdict(True, f'in turn {turn}, a write got no answer', '')
    except nbd.Error as error:
        verdict(True, f'in turn {turn}, a write has failed although nobody else had written: {error}', '')
    former = guest
is_over.set()
assert handoffs.count(0) >= 10, handoffs
verdict(False, '', f'every write has landed, through {handoffs.count(0)} handoffs')
