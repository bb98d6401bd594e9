"""Additions to damage_rig.py, for stories about the checksums of blocks."""
from rigs.damage_rig import *


def guest(disk): return H[show(disk)['owner']].connect(f'follow/{disk}', 30)
def put(disk, data, offset=0):
    h = guest(disk)
    for at in range(0, len(data), MIB): h.pwrite(data[at:at + MIB], offset + at)
    h.flush(); h.shutdown()
def get(disk, length, offset):
    "What a guest reads there, or None for an error."
    h = guest(disk)
    try: return h.pread(length, offset)
    except nbd.Error: return None
    finally: h.shutdown()
def rot(disk, host, offset):
    "The host's drive flips one bit, long after the block has got its checksum."
    time.sleep(5); flip(H[host], path(disk, host), offset)
def lines(host, text): return [line[:260] for line in log(host).splitlines() if text in line]
