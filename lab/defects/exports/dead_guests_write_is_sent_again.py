"""A sequel to the story `hosts` in dead_guests_write_lands_late.py. A guest on birch writes to a plain export, and the connection to the owner breaks
three times while that write is on its way. The guest then vanishes, its successor on ash writes and flushes, and birch sends the write a fourth time.
NBD has run out of ways to probe the guest by then. With `control`, the connection breaks only once.
The owner sees each break, and the successor has left by the end, so the rule of one writing address protects nothing here.

With `four` or `five`, it breaks up to that often, which is sure to use up the probes. The agent may then disconnect the guest instead. With `echo` as well, the network delivers a late duplicate
of the guest's last empty segment, which passes for the answer to a keepalive. One duplicate is
enough if it comes in the right second. The story repeats it so as not to miss that second."""
import os, sys, threading
from rigs.sites import *
import socket, struct
store, ash, birch, guest = Machine('store', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('guest', '')
listener, breaks, is_last, flowing = socket.create_server(('10.9.0.254', 7500)), [], threading.Event(), threading.Event()
ash.agent_options = ['--advertise', '10.9.0.254:7500']
def carry(source, sink):
    try:
        while data := source.recv(1 << 20):
            if b'late' * 16 in data and not flowing.is_set():
                breaks.append(1)
                if len(breaks) == (1 if 'control' in sys.argv else 5 if 'five' in sys.argv else 4 if 'four' in sys.argv else 3): is_last.set()
                break
            sink.sendall(data)
    except OSError: pass
    for end in source, sink:
        try: end.shutdown(socket.SHUT_RDWR)
        except OSError: pass
def serve():
    while True:
        client = listener.accept()[0]
        if is_last.is_set(): flowing.wait()
        try: server = socket.create_connection((ash.ip, 7500))
        except OSError: client.close(); continue
        for way in (client, server), (server, client): threading.Thread(target=carry, args=way, daemon=True).start()
threading.Thread(target=serve, daemon=True).start()
empty_segments = []
def overhear():
    "Keeps each acknowledgement that the guest sends, with its IP header."
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)); tap.bind(('vguest', 0))
    while True:
        try: packet = tap.recv(128)
        except OSError: return
        is_its_tcp = packet[0] == 0x45 and packet[9] == 6 and packet[12:16] == socket.inet_aton(guest.ip)
        if is_its_tcp and packet[33] == 0x10 and int.from_bytes(packet[2:4], 'big') == 20 + (packet[32] >> 4) * 4: empty_segments.append(packet)
def echo():
    packet = bytearray(empty_segments[-1]); packet[36:38] = bytes(2)
    # A virtual link leaves the checksum unfinished.
    summed = packet[12:20] + struct.pack('!HH', 6, len(packet) - 20) + packet[20:]
    packet[36:38] = struct.pack('!H', -int.from_bytes(summed, 'big') % 0xffff)
    sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    for _ in range(30): sender.sendto(packet, (birch.ip, 0)); time.sleep(0.25)
if 'echo' in sys.argv: threading.Thread(target=overhear, daemon=True).start()
start_all(); tw('disk create db --size 16M --host ash')
PROGRAM = 'import nbd, sys; h = nbd.NBD(); h.connect_uri(sys.argv[1]); h.pwrite(b"1" * 4096, 4096); h.pwrite(b"late" * 128, 0)'
guest.running['guest'] = sp.Popen(['nsenter', '--net=/run/netns/guest', sys.executable, '-c', PROGRAM, f'nbd://{birch.ip}:7600/follow/db'])
assert until(lambda: is_last.is_set() or len(breaks) >= 3 and guest.running['guest'].poll() is not None, 30); print('breaks:', len(breaks))
sh('ip link set vguest down'); guest.kill()
successor = ash.connect('follow/db'); assert finish(successor, send(successor, NEW, 0), 30); successor.flush()
successor.shutdown(); flowing.set()
if 'echo' in sys.argv: echo()
time.sleep(8)
verdict(ash.connect('follow/db').pread(512, 0)[0] != NEW, "a dead guest's write was sent again, and landed over its successor's flushed write", 'no late write landed')
