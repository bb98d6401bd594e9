"""The caller's side of the handshake between agents, as in agent/src/peer/handshake.rs."""
import struct, uuid
from rigs.tlsrig import *

def crc32c(data):
    crc = 0xffffffff
    for byte in data:
        crc ^= byte
        for _ in range(8): crc = crc >> 1 ^ 0x82f63b78 * (crc & 1)
    return crc ^ 0xffffffff

def number(n): return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + number(n >> 7)
def blob(data): return number(len(data)) + data
def text(value): return blob(value.encode())

def exactly(s, count):
    data = b''
    while len(data) < count:
        more = s.recv(count - len(data))
        if not more: raise ConnectionError('closed')
        data += more
    return data

def hello(tls, host, disk, copy, request):
    """Returns the connection and the encoded response."""
    s = context(tls).wrap_socket(socket.create_connection((IP, 7500 + agents[host]['n']), 10))
    s.sendall(exactly(s, 8))
    value = blob(uuid.UUID(disk).bytes) + text(copy) + request
    fields = struct.pack('<III', len(value), 0, crc32c(value))
    s.sendall(fields + struct.pack('<I', crc32c(fields) ^ crc32c(bytes(8))) + value)
    return s, exactly(s, struct.unpack('<I', exactly(s, 16)[:4])[0])

def forward(through, proof=None):
    proof = b'\0' if proof is None else b'\1' + number(1) + b''.join(map(blob, proof))
    return number(1) + text(through) + number(1) + number(1) + number(0) + proof

def read(s, length):
    """Reads from the start of a disk, on a connection whose request to forward was accepted."""
    s.sendall(struct.pack('>IHHQQI', 0x25609513, 0, 0, 1, 0, length))
    return exactly(s, struct.unpack('>I', exactly(s, 20)[16:])[0])[8:]
