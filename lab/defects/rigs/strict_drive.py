"""A stand-in for drive.py's Drive in which no sync helps any other file, so that nothing survives a power cut by luck.

The files under `copies` are on /dev/shm. A cut puts a random part of each file's 512-byte sectors, its length, and each name in a directory back
to what they were at that file's or directory's own last sync. A durable write to a standby's log keeps only its own bytes. An owner's log is left alone, because all its writes are durable."""
import ctypes, mmap, os, random, shutil, time
from rigs.drive import FIELDS, Drive, build, drives, power, rig, sh, sp
libc = ctypes.CDLL(None)
def undo_length(path, fd, length):
    "Any truncation also frees the block past an image's end. A power cut cannot, since that is synced before the file `seal` is made."
    os.ftruncate(fd, length); directory, name = os.path.split(path)
    if name == 'image.raw' and os.path.exists(f'{directory}/seal'): libc.fallocate(fd, 1, ctypes.c_long(128 << 30), ctypes.c_long(4096))
class StrictDrive(Drive):
    def __init__(self, host, *_):
        self.dir = f'{rig.ROOT}/{host}'; self.files, self.shadows = self.dir + '.files', self.dir + '.shadows'
        sh(f'mkdir {self.dir} {self.files} {self.shadows}; truncate -s 4096 {self.shadows}/control')
        with open(f'{self.shadows}/control', 'r+b') as f: self.control = mmap.mmap(f.fileno(), 4096)
        self.environment = dict(LD_PRELOAD=build('strict_syncs', '-shared -fPIC'), SHADOWS=self.shadows)
        drives.append(self); self.mount()
    def mount(self): sh(f'mount --bind {self.files} {self.dir}'); self.loop = True
    def unmount(self): sp.run(['umount', '-l', self.dir], capture_output=True); self.loop = None
    remove = unmount
    def synced(self, inode):
        try: return open(f'{self.shadows}/{inode}', 'rb').read()
        except FileNotFoundError: return b''
    def listing(self, path): return {name: int(inode) for name, inode in map(str.split, self.synced(os.stat(path).st_ino).decode().splitlines())}
    def cut_power(self, process, keep_percent=0):
        process.kill(); process.wait(); time.sleep(0.08); power.erase_memory_below(self.files); self.unmount(); self['cut_at_flush'] = self['cut'] = 0
        keeps, root = lambda: random.random() * 100 < keep_percent, f'{self.files}/copies'
        if not os.path.isdir(root): return
        for name in set(os.listdir(root)) - set(self.listing(root)):
            if not keeps(): shutil.rmtree(f'{root}/{name}')
        directories = [e.path for e in os.scandir(root)]
        now = {e.path: e.inode() for d in directories for e in os.scandir(d)}
        then = {f'{d}/{name}': inode for d in directories for name, inode in self.listing(d).items()}
        for inode in {i for p, i in list(now.items()) + list(then.items()) if now.get(p) != then.get(p)}:
            if keeps(): continue
            old, new = [[p for p, i in names.items() if i == inode] for names in (then, now)]
            if old and new and new[0] not in then and old[0] not in now: os.rename(new[0], old[0]); now[old[0]] = now.pop(new[0])  # A rename is atomic.
        for path in sorted(set(now) | set(then)):
            if now.get(path) == then.get(path) or keeps() or then.get(path) in now.values(): continue
            if path in now: os.remove(path)
            if path in then: open(path, 'wb').write(self.synced(then[path])); os.link(f'{self.shadows}/{then[path]}', f'{self.shadows}/{os.stat(path).st_ino}') if os.path.exists(f'{self.shadows}/{then[path]}') else None
        live = {'control'}
        for entry in [e for d in directories for e in os.scandir(d)]:
            old, new = self.synced(entry.inode()), open(entry.path, 'rb').read(); live.add(str(entry.inode()))
            if old == new: continue
            if entry.name != 'log':
                length = len(new) if keeps() else len(old); old, new = old[:length].ljust(length, b'\0'), new[:length].ljust(length, b'\0')
                fd = os.open(entry.path, os.O_WRONLY); is_whole = random.random() < 0.5
                if length != os.fstat(fd).st_size: undo_length(entry.path, fd, length)
                for at in range(0, length, 4096):
                    a, b = old[at:at + 4096], new[at:at + 4096]
                    if a == b: continue
                    block = (b if keeps() else a) if is_whole else b''.join((b if keeps() else a)[i:i + 512] for i in range(0, 4096, 512))
                    if any(block): os.pwrite(fd, block, at)
                    else: libc.fallocate(fd, 3, ctypes.c_long(at), ctypes.c_long(4096))
                os.close(fd)
            sh(f'cp --sparse=always --remove-destination {entry.path} {self.shadows}/{entry.inode()}')
        for d in directories + [root]:
            live.add(str(os.stat(d).st_ino)); open(f'{self.shadows}/{os.stat(d).st_ino}', 'w').write(''.join(f'{e.name} {e.inode()}\n' for e in os.scandir(d)))
        for name in set(os.listdir(self.shadows)) - live: os.remove(f'{self.shadows}/{name}')
