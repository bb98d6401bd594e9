"""A file system for one of rig.py's hosts, on a drive that has a volatile write cache and can fail. Needs root, gcc and /dev/fuse.

Import this before rig, because it first moves the script into a mount namespace of its own."""
import atexit, fcntl, mmap, os, struct, subprocess as sp, sys, time, traceback
if not os.environ.get('DRIVE_INSIDE'):
    os.execvpe('unshare', ['unshare', '-m', '--propagation', 'private', sys.executable, *sys.argv], dict(os.environ, DRIVE_INSIDE='1'))
HERE = os.path.dirname(os.path.abspath(__file__))
sys.dont_write_bytecode = True
import nbd; from rigs import power, rig
FIELDS = 'cut keep_percent failing_flushes bad_start bad_end delay_micros hits flushes hung unreadable cut_at_flush pid read_delay_micros'.split()
drives = []
def sh(line): return sp.run(line, shell=True, check=True, capture_output=True, text=True).stdout.strip()
def build(name, *flags):
    out = f'{rig.ROOT}/{name}'
    if not os.path.exists(out): sh(f'gcc -O2 -o {out} {HERE}/{name}.c {" ".join(flags)}')
    return out
def setup_failed(*error): traceback.print_exception(*error); print('SETUP FAILED', flush=True); clean(); rig.clean(); os._exit(2)
sys.excepthook = setup_failed
@atexit.register
def clean():
    for p in rig.procs: p.kill()
    for p in rig.procs: p.wait()
    while drives: drives.pop().remove()
def verdict(is_defective, defect, otherwise):
    print('DEFECT: ' + defect if is_defective else 'ok: ' + otherwise); sys.exit(int(bool(is_defective)))

class Drive:
    def __init__(self, host, size='512M', kind='ext4', sector=512):
        base = f'{rig.ROOT}/{host}'
        self.dir, self.backing, self.file, self.kind, self.sector = base, base + '.backing', base + '.drive', kind, sector
        sh(f'mkdir -p {base}; truncate -s {size} {self.backing}; truncate -s 4096 {base}.control; touch {self.file}')
        sh(f'mkfs.xfs -q -s size={sector} {self.backing}' if kind == 'xfs' else f'mkfs.btrfs -q -K -m single {self.backing}' if kind == 'btrfs' else f'mkfs.ext4 -q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0 {self.backing}')
        with open(base + '.control', 'r+b') as f: self.control = mmap.mmap(f.fileno(), 4096)
        self.server = sp.Popen([build('faulty_drive'), self.backing, self.file, base + '.control', str(sector)], stdout=sp.PIPE)
        assert self.server.stdout.readline(), 'the drive did not start'
        self.loop = None; drives.append(self); self.mount()
    def __getitem__(self, field): return struct.unpack_from('Q', self.control, 8 * FIELDS.index(field))[0]
    def __setitem__(self, field, value): struct.pack_into('Q', self.control, 8 * FIELDS.index(field), value)
    def mount(self):
        self.loop = sh(f'losetup -f --show -b {self.sector} {self.file}')
        sh(f'mount -o {"nouuid" if self.kind == "xfs" else "defaults"} {self.loop} {self.dir}')
    def unmount(self):
        if not rig.until(lambda: sp.run(['umount', self.dir], capture_output=True).returncode == 0, 5, 0.05): sp.run(['umount', '-l', self.dir], capture_output=True)
        if self.loop: sp.run(['losetup', '-d', self.loop]); self.loop = None
    def cut_power(self, process, keep_percent=0):
        "Ends the process, loses the page cache and the drive's cache, and leaves the file system unmounted."
        process.send_signal(19); self['keep_percent'] = keep_percent; self['cut_at_flush'] = 0; self['cut'] = 1
        assert rig.until(lambda: self['cut'] == 2, 10, 0.002)
        process.kill(); process.wait(); power.erase_memory_of_mount(self.dir); self.unmount(); self['cut'] = 0
    def place(self, path, offset):
        "Where a byte of a file is on the drive."
        request = bytearray(struct.pack('QQIIII', offset, 1, 0, 0, 1, 0) + bytes(56))
        with open(path, 'rb') as f: fcntl.ioctl(f, 0xC020660B, request)
        assert struct.unpack_from('I', request, 20)[0] == 1, 'that byte is in a hole'
        logical, physical = struct.unpack_from('QQ', request, 32)
        return physical + offset - logical
    def fill(self):
        "Takes all the free space, as a runaway log would."
        fd, at, step = os.open(f'{self.dir}/filler', os.O_CREAT | os.O_WRONLY), 0, 64 << 20
        while step >= 4096:
            try: os.posix_fallocate(fd, at, step); at += step
            except OSError: step //= 2
        try:
            while True: at += os.pwrite(fd, bytes(4096), at)
        except OSError: os.fsync(fd); os.close(fd)
    def remove(self):
        self['hung'] = self['delay_micros'] = self['bad_end'] = self['failing_flushes'] = 0
        self.unmount(); time.sleep(0.1); sp.run(['umount', '-l', self.file], capture_output=True); self.server.kill(); self.server.wait()

def finish(h, cookie, seconds):
    "Whether the request was answered with success in time. An error or a lost connection gives False."
    end = time.time() + seconds
    try:
        while time.time() < end:
            if h.aio_command_completed(cookie): return True
            h.poll(50)
    except nbd.Error: pass
    return False
def write(h, value, block, seconds=10, flags=0):
    try: return finish(h, h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([value]) * 4096), block * 4096, flags=flags), seconds)
    except nbd.Error: return False
def flush(h, seconds=20):
    try: return finish(h, h.aio_flush(), seconds)
    except nbd.Error: return False
def read(h, block, seconds=10):
    "The first byte of the block, or None."
    buffer = nbd.Buffer(4096)
    try: return buffer.to_bytearray()[0] if finish(h, h.aio_pread(buffer, block * 4096), seconds) else None
    except nbd.Error: return None
def connect(host, export, seconds=10):
    "A connection, or None."
    end = time.time() + seconds
    while time.time() < end:
        try:
            h = nbd.NBD(); h.aio_connect_uri(rig.uri(host, export))
            while h.aio_is_connecting() and time.time() < end: h.poll(50)
            if h.aio_is_ready(): return h
        except nbd.Error: time.sleep(0.2)
def alerts(): return sorted({a['kind'] for a in rig.tw('alerts')})
