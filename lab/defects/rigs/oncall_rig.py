"""A cluster in network and mount namespaces of its own. Each host has ext4 drives that can lose power, vanish or be erased."""
import fcntl
import glob
import hashlib  # noqa: F401
import os
import re  # noqa: F401
import shutil  # noqa: F401
import struct
import subprocess as sp
import sys

if not os.environ.get('ONCALL_INSIDE'):
    os.execvpe('unshare', ['unshare', '-n', '-m', '--propagation', 'private', sys.executable, '-u', *sys.argv], dict(os.environ, ONCALL_INSIDE='1'))
os.environ['PATH'] += ':/usr/sbin:/sbin'
sp.run('ip link set lo up && mount -t tmpfs -o size=3G tmpfs /dev/shm', shell=True, check=True)
from rigs.upgrades import *

CONTROL = 'control' in sys.argv
OLD = os.environ.get('TIDEWATER_PREVIOUS_BINARY')
versions, flags, state, began = {}, {}, {'store': 0, 'binary': BIN, 'flags': ()}, time.time()
def sh(line): return sp.run(line, shell=True, check=True, capture_output=True, text=True).stdout
def note(*words): print(f'[{time.time() - began:5.1f}]', *words, flush=True)
def say(line, timeout=60):
    "Runs a command as an operator would, and prints its answer."
    try: r = sp.run([BIN, *line.split()], env=ENV, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=timeout)  # noqa: PLW1510
    except sp.TimeoutExpired: r = sp.CompletedProcess(line, None, '')
    note(f'$ tidewater {line}   (exit {r.returncode})' + ''.join('\n        ' + l for l in r.stdout.strip().splitlines())); return r
def up(name, binary=None):
    versions[name] = binary or versions[name]
    agent(name, '--reserve', '8M', '--allow-import', f'{ROOT}/{name}/images', *flags[name], binary=versions[name])
def ctl(binary=None):
    state['binary'] = binary or state['binary']; controller(*state['flags'], store=f'{ROOT}/store{state["store"]}', binary=state['binary'])
def add_host(name, binary=BIN, second_drive=False, size='1G'):
    ext4(name, size); os.makedirs(f'{ROOT}/{name}/images'); flags[name] = []
    if second_drive: ext4(name + '2', size); os.makedirs(f'{ROOT}/{name}2/t'); flags[name] = ['--drive', f'{ROOT}/{name}2/t']
    up(name, binary)
def cluster(names, *controller_flags, binary=BIN, **options):
    state['flags'] = controller_flags; ctl(binary)
    for name in names.split(): add_host(name, binary, **options)
    hosts_up(*names.split())
def drives_of(name): return [m for m in rig.mounts if m in (f'{ROOT}/{name}', f'{ROOT}/{name}2') and os.path.ismount(m)]
def unmount(m): assert until(lambda: sp.run(['umount', m], capture_output=True).returncode == 0, 10, .1), m  # noqa: PLW1510
def mount(m): assert until(lambda: sp.run(f'mount -o loop {m}.img {m}', shell=True, check=False, capture_output=True).returncode == 0, 10, .1), m
def down(name, how='cut'):
    "`how` is stop, kill or cut. A cut loses what the host's file systems have not synced."
    p = agents[name]['p']
    if how == 'stop': p.terminate(); p.wait(60); return
    kill(p)
    if how == 'cut':
        for m in drives_of(name): fd = os.open(m, os.O_RDONLY); fcntl.ioctl(fd, 0x8004587d, struct.pack('I', 2)); os.close(fd)
        for m in drives_of(name): unmount(m); mount(m)
def erase(drive):
    "Puts a new, empty drive in the place of one. Its host must be down."
    m = f'{ROOT}/{drive}'; unmount(m); size = os.path.getsize(m + '.img'); os.unlink(m + '.img')
    sh(f'truncate -s {size} {m}.img && mkfs.ext4 -q -b 4096 {m}.img'); mount(m); os.makedirs(m + ('/t' if drive.endswith('2') else '/images'))
def known_down(*names): assert until(lambda: not any(h['up'] for h in tw('host list') if h['name'] in names), 20, .2)
def restore_registry(file):
    kill(controllers[0]); state['store'] += 1
    if file: r = run(f'registry restore {file} --store {ROOT}/store{state["store"]}', binary=state['binary']); assert r.returncode == 0, r
    ctl()
def read_all(h): return b''.join(h.pread(min(4 * MIB, h.get_size() - at), at) for at in range(0, h.get_size(), 4 * MIB))
def guest(name): return conn(disk(name)['owner'], f'follow/{name}')
def put(name, data, at=0): h = guest(name); h.pwrite(data, at); h.flush(); h.shutdown()
def contents(name): h = guest(name); data = read_all(h); h.shutdown(); return data
def serving(name, seconds=30): return until(lambda: disk(name)['serving'], seconds, .1)
def letters(data, unit=MIB): return ''.join(chr(data[at]) if data[at] else '.' for at in range(0, len(data), unit))
def copies(name): return [(c['host'], c['role']) for c in disk(name)['copies']]
def images(host): return glob.glob(f'{ROOT}/{host}/copies/*/image.raw') + glob.glob(f'{ROOT}/{host}2/t/copies/*/image.raw')
