"""Gives a host a drive on which one sector cannot be read until it is written again. Import this before common."""
import os, subprocess as sp, sys
sys.dont_write_bytecode = True
from rigs.drive import Drive
def make_unreadable(drive, image, offset):
    "Makes the block of `image` at `offset` a bad sector."
    sp.run(['sync', '-f', image], check=True); drive['unreadable'] = drive.place(image, offset)
    for path in image, drive.file: sp.run(['dd', f'if={path}', 'iflag=nocache', 'count=0'], capture_output=True)
    read = sp.run(['dd', f'if={image}', 'bs=4096', f'skip={offset // 4096}', 'count=1', 'iflag=direct'], capture_output=True)
    assert read.returncode, 'the block can still be read'
def spoil(log, offset):
    "Zeroes a block of a log, which can then repair no other block of the same record."
    with open(log, 'r+b') as f: f.seek(offset); f.write(bytes(4096)); f.flush(); os.fsync(f.fileno())
