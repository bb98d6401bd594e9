"""Additions to core_rig.py: a disk with known contents and a sync standby, and ways to damage one of its copies."""
import random

from rigs.core_rig import *


def hosts(names, drives='', options='', replays=False):
    for name in names.split(): Host(name, '--reserve 8M', name in drives, '300M', replays=replays)
    return start(options)
def do(line, seconds=60):
    done = run(line, seconds); say('$', line, '->', done.returncode, done.said[:300] if done.returncode else ''); return done
def make(disk):
    "Makes a disk on ash with a sync standby on birch, and returns its flushed contents."
    tw(f'disk create {disk} --size 8M --host ash'); data, h = random.randbytes(8 * MIB), H['ash'].connect(f'follow/{disk}')
    h.pwrite(data, 0); h.flush(); h.shutdown()
    tw(f'standby add {disk} --to birch --sync'); await_('the standby', lambda: in_sync(disk)); return data
def path(disk, host): return next(copy['path'] for copy in show(disk)['copies'] if copy['host'] == host)
def damage(disk, host, offset):
    "Changes one block silently."
    fd = os.open(path(disk, host), os.O_WRONLY); os.pwrite(fd, b'X' * 4096, offset); os.fsync(fd); os.close(fd)
def spoil(disk, name, offset):
    "Makes one sector unreadable. The host reboots in good order, so that no cache has that sector."
    host, image = H[name], path(disk, name); host.stop(); at = host.drive.place(image, offset)
    host.drive.unmount(); host.drive['unreadable'] = at; host.is_mounted = False; host.boot(); time.sleep(3)
    await_('the disk', lambda: (it := show(disk))['serving'] and it['standby']['state'] == 'current')
def block(disk, offset):
    "What a guest reads there, or None for an error."
    h = H[show(disk)['owner']].connect(f'follow/{disk}')
    try: return h.pread(4096, offset)
    except nbd.Error: return None
    finally: h.shutdown()
