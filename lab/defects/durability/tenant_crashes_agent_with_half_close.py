"""A tenant has only the guest certificate of its own disk. With 17 connections it announces large writes and sends no data, which empties the
NBD server's pool of memory, so that large reads are served in pieces. On one more connection it reads 32 MiB, and closes its sending side
in the middle of the reply. The agent, which serves every other guest of the host, must survive that, and send no wrong byte."""
from rigs.exports import *
import socket, ssl, struct
del ENV['TIDEWATER_INSECURE']; sp.check_call([BIN, 'tls', 'init', f'{ROOT}/ca'], stdout=sp.DEVNULL)
def issue(role, name, *options):
    sp.check_call([BIN, 'tls', 'issue', f'{ROOT}/ca', '--role', role, '--name', name, *options, '--out', f'{ROOT}/{name}-tls'], stdout=sp.DEVNULL)
    return f'{ROOT}/{name}-tls'
spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl', '--tls', issue('controller', 'ctl', '--address', IP)], 'ctl')
agent('ash', '--tls', issue('host', 'ash', '--address', IP)); ENV['TIDEWATER_TLS'] = issue('operator', 'operator')
assert until(lambda: is_up('ash'), 20); tw('disk create db --size 64M --host ash'); certificate = issue('guest', 'db')
context = ssl.create_default_context(cafile=f'{certificate}/ca-cert.pem'); context.load_cert_chain(f'{certificate}/client-cert.pem', f'{certificate}/client-key.pem')
def receive(client, count):
    got = bytearray()
    try:
        while len(got) < count and (more := client.recv(min(1 << 20, count - len(got)))): got += more
    except OSError: pass
    return got
def option(kind, data=b''): return struct.pack('>QII', 0x49484156454F5054, kind, len(data)) + data
def send(kind, length):
    "Connects, and sends the header of one command."
    client = socket.create_connection((IP, 7600), 10); receive(client, 18); client.sendall(struct.pack('>I', 3) + option(5)); receive(client, 20)
    client = context.wrap_socket(client, server_hostname=IP); client.sendall(option(1, b'db')); assert len(receive(client, 10)) == 10
    client.sendall(struct.pack('>IHHQQI', 0x25609513, 0, kind, 1, 0, length)); return client
hogs = [send(1, length) for length in [32 << 20] * 16 + [(4 << 20) + (256 << 10)]]; time.sleep(0.5)
for tries in range(1, 201):
    client = send(0, 32 << 20); receive(client, 16 + (random.randrange(1, 20) << 18))
    socket.socket.shutdown(client, socket.SHUT_WR); rest = receive(client, 32 << 20); client.close()
    if any(rest): break
    if until(lambda: agents['ash']['p'].poll() is not None, 0.05): break
has_died = until(lambda: agents['ash']['p'].poll() is not None, 10 if any(rest) else 1)
print(f'after {tries} tries:', *[line for line in log('ash').splitlines() if 'panicked' in line or 'slice index' in line][:2])
verdict(has_died or any(rest), 'one tenant has crashed the agent' if has_died else 'a reply has wrong bytes', 'the agent survives')
