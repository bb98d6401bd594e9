"""A guest's machine dies while one of its writes is on the way. Its successor writes the same block and flushes it. The dead
guest's write then lands over it, and nothing says so. docs/guests.md admits to the second story, and journal/hang-ups.md to all.

hosts:   the guests use plain exports on two hosts, and the write is late between the two agents.
proxy:   both use one attachment, and the dead guest came through a TCP proxy, which holds the write.
earlier: both use one attachment on the owner's host, with no proxy. The successor is a spare that had connected before the dead
         guest did. The write is late in the network, and the dead guest is a process that was killed.
reader:  the same, but the successor is new and has only read the block, as a VM does that boots and replays its journal. The block then
         changes under it.

Without an argument all but `proxy` are run, because no server can tell a proxy from a live client."""
import os, sys, threading
from rigs.sites import *
import socket
store, ash, birch, guest = Machine('store', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('guest', '')
start_all()
PROGRAM = 'import nbd, sys; h = nbd.NBD(); h.connect_uri(sys.argv[1]); h.pwrite(b"1" * 4096, 4096); print(flush=True); input(); h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"1" * 512)), 0); h.poll(500); print(flush=True); input()'
def boot(uri):
    p = guest.running['guest'] = sp.Popen(['nsenter', '--net=/run/netns/guest', sys.executable, '-c', PROGRAM, uri], stdin=sp.PIPE, stdout=sp.PIPE)
    assert p.stdout.readline(); return p
def last_write(p): p.stdin.write(b'\n'); p.stdin.flush(); assert p.stdout.readline()
def vanish(): sh('ip link set vguest down'); guest.kill()
def judge(name, successor, release):
    "A successor that waits for the late write is correct too, so that write arrives after two seconds in any case."
    timer = threading.Timer(2, release); timer.start()
    assert finish(successor, send(successor, NEW, 0), 30); successor.flush(); before = successor.pread(512, 0)[0]
    timer.join(); time.sleep(8); after = successor.pread(512, 0)[0]
    print(f'{name}: after the flush the block holds {before}, and later {after}'); sh('ip link set vguest up')
    return after != NEW

def hosts():
    tw('disk create a --size 16M --host ash'); p = boot(f'nbd://{birch.ip}:7600/follow/a')
    cut(birch, ash); last_write(p); vanish()
    return judge('hosts', ash.connect('follow/a'), lambda: heal(birch, ash))
def proxy():
    tw('disk create b --size 16M --host ash'); export = tw('disk attach b --host ash')['nbd_export']
    listener, flowing = socket.create_server(('10.9.0.254', 0)), threading.Event(); flowing.set()
    def carry(source, sink):
        try:
            while data := source.recv(1 << 20): flowing.wait(); sink.sendall(data)
        except OSError: pass
        sink.close()
    def serve():
        client, server = listener.accept()[0], socket.create_connection((ash.ip, 7600))
        for way in (client, server), (server, client): threading.Thread(target=carry, args=way, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    p = boot(f'nbd://10.9.0.254:{listener.getsockname()[1]}/{export}')
    flowing.clear(); last_write(p); vanish()
    return judge('proxy', ash.connect(export), flowing.set)
def earlier():
    tw('disk create c --size 16M --host ash'); export = tw('disk attach c --host ash')['nbd_export']
    spare = ash.connect(export); p = boot(f'nbd://{ash.ip}:7600/{export}')
    cut(guest, ash); last_write(p); guest.kill()
    return judge('earlier', spare, lambda: heal(guest, ash))
def reader():
    tw('disk create d --size 16M --host ash'); export = tw('disk attach d --host ash')['nbd_export']
    p = boot(f'nbd://{ash.ip}:7600/{export}'); cut(guest, ash); last_write(p); guest.kill()
    timer = threading.Timer(2, lambda: heal(guest, ash)); timer.start()
    successor = ash.connect(export); before = successor.pread(512, 0)[0]; timer.join(); time.sleep(8); after = successor.pread(512, 0)[0]
    print(f'reader: it read {before}, and later {after}')
    return after != before

lost = [name for name in sys.argv[1:] or ['hosts', 'earlier', 'reader'] if globals()[name]()]
verdict(lost, f'a dead guest\'s write landed after its successor had flushed or read that block ({", ".join(lost)})', 'no late write landed')
