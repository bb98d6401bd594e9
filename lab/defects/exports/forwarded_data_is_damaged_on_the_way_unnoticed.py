"""Under --insecure, a guest on birch uses a disk on ash, which has a sync standby on cedar. Something between the two agents flips one bit
now and then and gives the packet a new TCP checksum, as a proxy, a NAT or a card with offloading does. A move's stream notices that. Forwarded
requests do not: a flushed write is stored damaged, one whose offset was hit destroys another flushed block, and a read returns what was never
written. A disk that birch makes with --from differs from its template. Nothing fails, no alert fires, and `disk verify` passes (P1, P5, P63).

Each step flips one bit, once. An error would do, and so would sending the data again.

    control   no bit is flipped"""
import contextlib
import socket
import struct
import threading

import nbd
from rigs import cluster

armed, flips = [], []
def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := bytearray(source.recv(1 << 20)):
            if armed and (at := data.find(armed[0][0])) >= 0:
                data[at + armed.pop()[1]] ^= int(not cluster.IS_CONTROL); flips.append(at)
            sink.sendall(data)
    with contextlib.suppress(OSError): sink.shutdown(socket.SHUT_RDWR)
def relay(listener):
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError):
            server = socket.create_connection(('127.0.0.1', 7501))
            for ends in (client, server), (server, client): threading.Thread(target=carry, args=ends, daemon=True).start()
threading.Thread(target=relay, args=[socket.create_server(('127.0.0.1', 7599))], daemon=True).start()
cluster.agent('ash', '--advertise 127.0.0.1:7599'); cluster.agent('birch'); cluster.agent('cedar'); cluster.start()
cluster.tw('disk create db --size 16M --host ash'); cluster.protect('db', 'cedar')
def connect(port, export):
    handle = nbd.NBD(); handle.connect_uri(f'nbd://127.0.0.1:{port}/{export}'); return handle
def block(letter): return letter.encode() * 4096
def stored(offset): return connect(7601, 'db').pread(4096, offset)
AIMED, HIT = 0xa53000, 0xa43000
owner = connect(7601, 'db')
for letter, offset in ('R', 8192), ('T', 16384), ('V', HIT): owner.pwrite(block(letter), offset)
owner.flush(); owner.shutdown()
uri = cluster.tw('disk attach db --host birch')['nbd_socket_uri']

def write(guest): guest.pwrite(block('W'), 0); guest.flush(); return stored(0) != block('W')
def stray(guest): guest.pwrite(block('S'), AIMED); guest.flush(); return stored(HIT) != block('V') or stored(AIMED) != block('S')
def read(guest): return guest.pread(4096, 8192) != block('R')
def clone(_): return not cluster.run('disk create copy --from db --host birch').returncode and connect(7602, 'copy').pread(4096, 16384) != block('T')
wrong = []
for step, pattern, index, harm in [
    (write, b'W' * 64, 9, 'a flushed write is stored damaged'),
    (stray, struct.pack('>QI', AIMED, 4096), 5, 'a flushed write is missing and has overwritten another flushed block'),
    (read, b'R' * 64, 9, 'a read returns bytes that were never written'),
    (clone, b'T' * 64, 9, '`disk create --from` exits 0 with a disk that differs from its template'),
]:
    client = nbd.NBD(); client.connect_uri(uri); armed.append((pattern, index))
    with contextlib.suppress(nbd.Error):
        if step(client): wrong.append(harm)
        client.shutdown()
    if armed: cluster.cannot(f'the relay did not see the data of the step {step.__name__}')
state = f'`disk verify` exits {cluster.run("disk verify db").returncode}, and the alerts are {[it["kind"] for it in cluster.tw("alerts")]}'
cluster.verdict(wrong, f'{"; ".join(wrong)}. {state}', state)
