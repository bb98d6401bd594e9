"""Clients dial the NBD port of an agent just as that is killed, as QEMU does when it loses its connection. The agent is then started again.
Right: each client is refused, greeted or reset. The kernel's window is about 5 µs, so this dials without a pause, and kills until a client is caught in it."""
import select
import socket
import sys
import time

from rigs.clients_rig import IP, agents, begin, start_agent, verdict


def has_news(client: socket.socket, seconds: float) -> bool:
    poll = select.poll(); poll.register(client, select.POLLIN)
    return bool(poll.poll(seconds * 1000))

def dial_while_it_dies() -> list[socket.socket]:
    earlier = [socket.create_connection((IP, 7600)) for _ in range(10)]
    for client in earlier: client.recv(18)
    agents['ash']['p'].kill(); clients = []
    while not has_news(earlier[-1], 0): pass
    # Fewer than the listener's queue holds, so that none is dropped for that reason.
    while len(clients) < 120 and (client := socket.socket()).connect_ex((IP, 7600)) == 0: clients.append(client)
    agents['ash']['p'].wait()
    return [it for it in clients if not has_news(it, 0.5)]

begin('ash'); end, kills = time.time() + 90, 1
while not (waiting := dial_while_it_dies()):
    if time.time() > end: print(f'no client was caught in {kills} kills'); sys.exit(2)
    start_agent('ash'); kills += 1
    while socket.socket().connect_ex((IP, 7600)): time.sleep(0.05)
start_agent('ash'); started = time.time()
verdict(not all(has_news(it, 30) for it in waiting), f'after kill {kills}, a client still waits for its greeting 30 s after its agent has returned',
        f'after kill {kills}, a client was reset {time.time() - started:.1f} s after its agent had returned')
