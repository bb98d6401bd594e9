"""`disk delete` exits 1, which means that nothing has changed, if its answer cannot be written, as to a log on a full file system. The disk is
deleted all the same. So it is with the other commands. With `control`, the answer goes to /dev/null."""
from rigs.operator_rig import *
begin('ash'); tw('disk create db --size 1M --host ash')
code = sp.run([BIN, 'disk', 'delete', 'db', '--json'], env=ENV, stdout=open('/dev/null' if CONTROL else '/dev/full', 'w')).returncode
print('exit', code, '; disks:', tw('disk list'))
verdict(code == 1 and not tw('disk list'), '`disk delete` exits 1 although it has deleted the disk', f'exit {code}')
