"""Hosts are known by name, and DNS fails while a move is copying. Its stream stays open, so the move hands the disk over. The guest runs on the
source, which must now connect to the destination and cannot. It hangs until DNS is back. The source's own probe had failed, but it heeds
only a failure that looks like a small MTU. For a guest on any third host the same failure stops the handoff.
Right: the disk stays on the source, or the guest goes on."""
import socket
from pathlib import Path

from rigs.hosts_rig import *

Path(f'{ROOT}/resolv.conf').write_text('nameserver 127.0.0.53\n'); sh('mount --bind resolv.conf /etc/resolv.conf')
server, is_up = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), True
server.bind(('127.0.0.53', 53))
def answer():
    "Every name is 127.0.0.1, or else SERVFAIL."
    while True:
        query, client = server.recvfrom(512); end = query.index(0, 12) + 5
        record = b'\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1' * (is_up and query[end - 4:end - 2] == b'\0\1')
        server.sendto(query[:2] + struct.pack('>5H', 0x8180 if is_up else 0x8182, 1, bool(record), 0, 0) + query[12:end] + record, client)
threading.Thread(target=answer, daemon=True).start()

for number, name in enumerate('ab', 7501): agent(name, f'--advertise {name}.lab.test:{number}')
start(); create('db', 'a')
link = connect(follow('db', 'a'))
for at in range(16, 48): link.pwrite(os.urandom(MIB), at * MIB)
link.flush(); link.shutdown()
guest = Guest(tw('disk attach db --host a')['nbd_socket_uri'])
move = tw('move start db --to b --limit 3MB')['id']; time.sleep(3)
is_up = IS_CONTROL
until(lambda: guest.waiting() > 35, 55)
state = tw(f'move show {move}')['state']
verdict(max(guest.worst, guest.waiting()) > 15 or guest.errors, f'the move is {state}, and its guest hangs: {guest}. Alerts: {[it["kind"] for it in alerts()]}', f'the move is {state}: {guest}')
