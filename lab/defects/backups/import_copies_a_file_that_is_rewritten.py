"""A program rewrites a raw image while `disk import` is copying it, and puts the file's time back, as `touch -r` and programs for encrypted containers do.
The import exits 0 with a disk that is part old and part new. With `control` the time is left alone."""
import os
import subprocess

from rigs.cluster import (
    BIN,
    ENV,
    IMPORTS,
    IS_CONTROL,
    MIB,
    ROOT,
    agent,
    await_,
    connect,
    start,
    verdict,
)

ENV['TIDEWATER_STALL_DIR'], path, stall = ROOT, f'{ROOT}/db.raw', f'{ROOT}/while-filling'
agent('ash', IMPORTS); start()
with open(path, 'wb') as file: file.write(b'1' * (64 * MIB))
with open(stall, 'w') as file: file.write('3000')  # This stands for a large file.
before = os.stat(path)
command = subprocess.Popen([BIN, *f'disk import db --host ash --path {path}'.split()], env=ENV, stdout=subprocess.DEVNULL)
await_('the copy', lambda: not os.path.exists(stall))
with open(path, 'r+b') as file: file.write(b'2' * (64 * MIB))
if not IS_CONTROL: os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
if command.wait(): verdict(False, '', 'the import has failed')
ends = [connect('db').pread(512, at)[:1].decode() for at in (0, 64 * MIB - 512)]
verdict(ends[0] != ends[1], f'the import exits 0 with a disk that begins with {ends[0]} and ends with {ends[1]}', 'the disk is whole')
