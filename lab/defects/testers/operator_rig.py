"""What the stories about an operator's tools add to the rig of ../ownership."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), 'ownership'))
from loopback import *
CONTROL = 'control' in sys.argv
def background(*words): return sp.Popen([BIN, *words, '--json'], env=ENV, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
def read_all(h): return b''.join(h.pread(min(4 << 20, h.get_size() - at), at) for at in range(0, h.get_size(), 4 << 20))
def contents(disk): return read_all(conn(show(disk)['owner'], f'follow/{disk}'))
def put(disk, data, offset=0):
    h = conn(show(disk)['owner'], f'follow/{disk}'); h.pwrite(data, offset); h.flush(); h.shutdown()
def damage_unnoticed(path, offset):
    "Changes a block so that it keeps its CRC-32C. Only a comparison finds that, as with damage that is older than the checksums."
    with open(path, 'r+b', buffering=0) as file:
        old = os.pread(file.fileno(), 5, offset)
        os.pwrite(file.fileno(), bytes(a ^ b for a, b in zip(old, bytes.fromhex('0103836bf2'), strict=True)), offset); os.fsync(file)
