"""A sequel to the story `hosts` in dead_guests_write_lands_late.py. A guest on birch writes to a plain export, and the connection to the owner breaks
three times while that write is on its way. The guest then vanishes, its successor on ash writes and flushes, and birch sends the write a fourth time.
NBD has run out of ways to probe the guest by then. With `control`, the connection breaks only once."""
import os, sys, threading
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from sites import *
import socket
store, ash, birch, guest = Machine('store', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('guest', '')
listener, breaks, is_last, flowing = socket.create_server(('10.9.0.254', 7500)), [], threading.Event(), threading.Event()
ash.agent_options = ['--advertise', '10.9.0.254:7500']
def carry(source, sink):
    try:
        while data := source.recv(1 << 20):
            if b'late' * 16 in data and not flowing.is_set():
                breaks.append(1)
                if len(breaks) == (1 if 'control' in sys.argv else 3): is_last.set(); flowing.wait()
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
start_all(); tw('disk create db --size 16M --host ash')
PROGRAM = 'import nbd, sys; h = nbd.NBD(); h.connect_uri(sys.argv[1]); h.pwrite(b"1" * 4096, 4096); h.pwrite(b"late" * 128, 0)'
guest.running['guest'] = sp.Popen(['nsenter', '--net=/run/netns/guest', sys.executable, '-c', PROGRAM, f'nbd://{birch.ip}:7600/follow/db'])
assert is_last.wait(30)
sh('ip link set vguest down'); guest.kill()
successor = ash.connect('follow/db'); assert finish(successor, send(successor, NEW, 0), 30); successor.flush()
flowing.set(); time.sleep(8)
verdict(successor.pread(512, 0)[0] != NEW, "a dead guest's write was sent again, and landed over its successor's flushed write", 'no late write landed')
