"""Two clients at different addresses are given the plain export of one disk, as when a VM is booted twice. Both write, with no alert.
Right: the second one's writes wait while the first lives, and an alert names both. They fail if the first writes again, and land once it has gone.

The arguments are the hosts that the two connect to. The disk is on a, and `own` names that host's export without `follow/`.

    moves   the disk also moves to and fro, while new clients at the second address keep trying"""
import socket

from rigs.hosts_rig import *

for name in 'abc': agent(name)
start(); create('db', 'a'); sh('ip address add 10.9.0.1/32 dev lo; ip address add 10.9.0.2/32 dev lo')
def client(number):
    host, link = sys.argv[number], nbd.NBD()
    link.set_export_name('db' if host == 'own' else 'follow/db')
    link.connect_socket(socket.create_connection(('127.0.0.1', 7601 + 'abc'.index('a' if host == 'own' else host)), source_address=(f'10.9.0.{number}', 0)).detach())
    return link
def block(value): return bytes([value]) * 4096
def send(link, value): return link.aio_pwrite(block(value), 0)
def outcome(link, cookie, seconds):
    "True, False after an error, or None if there is no answer."
    end = time.monotonic() + seconds
    try:
        while not link.aio_command_completed(cookie):
            if time.monotonic() > end: return None
            link.poll(20)
    except nbd.Error: return False
    return True
def expect(value, when):
    reader = client(2)
    if (found := reader.pread(4096, 0)[0]) != value: verdict(True, f'{when}, the disk has {found} and not {value}')
    reader.shutdown()
def is_alerted(): return any(it['kind'] == 'second_writer' and '10.9.0.1' in it['message'] and '10.9.0.2' in it['message'] for it in alerts())

first, sibling, second = client(1), client(1), client(2)
first.pwrite(block(1), 0); sibling.pwrite(block(1), 0); waiting = [send(second, 2) for _ in range(8)]
if (ended := outcome(second, waiting[0], 2)) is not None: verdict(True, f'the second write has ended with {ended} beside a live writer')
if not until(is_alerted, 15): verdict(True, f'no alert names both: {alerts()}')
expect(1, 'while the second waits'); first.pwrite(block(3), 0)
if any(outcome(second, cookie, 15) is not False for cookie in waiting): verdict(True, 'a waiting write has not failed, although the first client has written again')

for host in 'bcab' if 'moves' in sys.argv else '':
    move, tries = spawn(f'{BIN} move start db --to {host} --wait', 'move'), []
    while move.poll() is None: tries.append(link := client(2)); send(link, 4); link.poll(0); time.sleep(0.05); del tries[:-20]
    if move.returncode: cannot('a move has failed')
    time.sleep(1); del link, tries; expect(3, f'after the move to {host}')
    if outcome(first, send(first, 3), 15) is not True: verdict(True, f'the first client cannot write after the move to {host}')

time.sleep(1); waiting = [send(second, 5) for _ in range(8)]; outcome(second, waiting[0], 1); first.shutdown()
if outcome(second, waiting[0], 4) is not None: verdict(True, 'the second write has ended, although a connection of the first client is open')
sibling.shutdown()
if any(outcome(second, cookie, 15) is not True for cookie in waiting): verdict(True, 'a write does not land once the first client has gone')
expect(5, 'after the first client has gone')
verdict(not until(lambda: not is_alerted(), 40), 'the alert does not end', 'one address has written at a time')
