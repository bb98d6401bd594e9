"""What the stories about an operator's tools add to the rig of ../ownership."""
import os, sys
from rigs.loopback import *
from rigs.hidden_damage import damage_unnoticed
CONTROL = 'control' in sys.argv
def background(*words): return sp.Popen([BIN, *words, '--json'], env=ENV, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
def read_all(h): return b''.join(h.pread(min(4 << 20, h.get_size() - at), at) for at in range(0, h.get_size(), 4 << 20))
def contents(disk): return read_all(conn(show(disk)['owner'], f'follow/{disk}'))
def put(disk, data, offset=0):
    h = conn(show(disk)['owner'], f'follow/{disk}'); h.pwrite(data, offset); h.flush(); h.shutdown()
