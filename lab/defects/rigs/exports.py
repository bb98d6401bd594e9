"""What the scripts of this folder share, on top of rig.py."""
import os, sys, traceback
if not os.environ.get('MOUNTS_ARE_PRIVATE'):  # So that no mount outlives the script.
    os.execvpe('unshare', ['unshare', '-m', '--propagation', 'private', sys.executable, *sys.argv], dict(os.environ, MOUNTS_ARE_PRIVATE='1'))
from rigs.rig import *
def setup_failed(*error): traceback.print_exception(*error); print('SETUP FAILED', flush=True); atexit._run_exitfuncs(); os._exit(2)
sys.excepthook = setup_failed
def run(line, timeout=120): return sp.run([BIN, *line.split(), '--json'], env=ENV, capture_output=True, text=True, timeout=timeout)
def kill(host): agents[host]['p'].kill(); agents[host]['p'].wait()
def is_up(host): return any(h['name'] == host and h['up'] for h in tw('host list'))
def verdict(is_defective, defect, otherwise):
    print('DEFECT: ' + defect if is_defective else 'ok: ' + otherwise); sys.exit(int(bool(is_defective)))
def open_backup(uri, since=None):
    h = nbd.NBD(); h.add_meta_context('base:allocation')
    if since: h.add_meta_context(f'qemu:dirty-bitmap:{since}')
    h.connect_uri(uri); return h
def extents(h, context):
    "Returns (offset, length, flags) for the whole export."
    found, offset = [], 0
    while offset < h.get_size():
        got = []
        h.block_status(min(h.get_size() - offset, 1 << 30), offset, lambda name, _, entries, error: got.extend(entries) if name == context else None)
        assert got, f'no answer for {context}'
        for length, flags in zip(got[::2], got[1::2]): found.append((offset, length, flags)); offset += length
    return found
def read_all(h): return b''.join(h.pread(min(4 << 20, h.get_size() - at), at) for at in range(0, h.get_size(), 4 << 20))
def restore(base, uri, since):
    "What a restore gives: the marked blocks of this backup, laid over the image of the one that it follows."
    h = open_backup(uri, since); image = bytearray(base) + bytes(h.get_size() - len(base))
    for offset, length, is_marked in extents(h, f'qemu:dirty-bitmap:{since}'):
        for at in range(offset, offset + length, 4 << 20) if is_marked else ():
            data = h.pread(min(4 << 20, offset + length - at), at); image[at:at + len(data)] = data
    return bytes(image)
def differing(one, other): return [at // 4096 for at in range(0, max(len(one), len(other)), 4096) if one[at:at + 4096] != other[at:at + 4096]]
def file_system(name, size='1G', mkfs='mkfs.ext4 -q -b 4096', under=None):
    "Mounts a new file system on a loop device at ROOT/name."
    path, device = f'{ROOT}/{name}', f'{under or ROOT}/{name}.dev'
    sp.check_call(f'mkdir {path} && truncate -s {size} {device} && {mkfs} {device} && mount -o loop {device} {path}', shell=True); mounts.insert(0, path)
    return path
def freeze(path):
    sp.check_call(['fsfreeze', '-f', path]); atexit.register(thaw, path)
def thaw(path): sp.run(['fsfreeze', '-u', path], capture_output=True)
