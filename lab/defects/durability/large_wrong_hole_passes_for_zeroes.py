"""The file system loses an extent of 24 MiB of an image, which becomes a hole. Its end must never read as zeroes:
not in a backup, nor with `relocate` after its drive's evacuation, nor with `recover` in a disk that is recovered from it.

Only 4,096 damaged blocks are listed, and a wrong hole that is not listed passes for a right one.

With `control` the extent has 1 MiB."""
import re

from rigs.checksum_rig import *


def read(h):
    try: return h.pread(4096, AT)
    except nbd.Error: return None

LENGTH = MIB if IS_CONTROL else 24 * MIB; AT = 4 * MIB + LENGTH - 4096
ash = Host('ash', '--reserve 8M', True, '300M', more=['ext4']); Host('birch', '--reserve 8M', True, '300M'); start()
on_first_drive(ash, 'disk create db --size 32M --host ash'); data = random.randbytes(32 * MIB); put('db', data)
if 'recover' in sys.argv: tw('standby add db --to birch --sync'); await_('the standby', lambda: in_sync('db'))
time.sleep(6)
if 'recover' in sys.argv: ash.power_off()
sh(f'fallocate -p -o {4 * MIB} -l {LENGTH} {path("db", "birch" if "recover" in sys.argv else "ash")}')
if 'recover' in sys.argv: found = None if do('disk recover db --as new', 100).returncode else get('new', 4096, AT)
elif 'relocate' in sys.argv: do(f'evacuate --host ash --drive {ash.dir} --wait', 70); say(path('db', 'ash')); found = get('db', 4096, AT)
else:
    h, flags = nbd.NBD(), []; h.add_meta_context('base:allocation')
    h.connect_uri(re.search(r'nbd://[^"]+', json.dumps(tw('backup begin db --name b'))).group(0))
    for at, length in (0, 32 * MIB), (AT, 4096): h.block_status(length, at, lambda _context, _at, entries, _error: flags.append(entries))
    say('its last block is', flags[-1]); found = bytes(4096) if flags[-1][1] & nbd.STATE_ZERO else read(h)
say(run('alerts').said[:900])
verdict(found not in (None, data[AT:AT + 4096]), 'flushed data reads as zeroes, with no error', 'the lost data is not served')
