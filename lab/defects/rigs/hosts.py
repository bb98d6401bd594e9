"""Machines for the promise check, built on sites.py. Each has a network namespace and one or more small file systems,
and can be killed, paused, cut off, filled up or lose power. Needs root."""
import os, sys
from rigs.sites import *
import fcntl, http.client, struct, threading

now = time.monotonic
SHUT_DOWN_FILE_SYSTEM, WITHOUT_FLUSHING = 0x8004587D, 2


class Host(Machine):
    prefix = []  # A command through which the daemons are started.

    def __init__(self, name, roles='agent', size='384M', drives=0, file_system='ext4', options=()):
        self.name, self.roles, self.running = name, roles.split(), {}
        self.ip, self.dir = f'10.9.0.{len(machines) + 1}', f'{ROOT}/{name}'
        self.mounts = [self.dir] + [f'{self.dir}-drive{n}' for n in range(drives)]
        self.mount_options = 'loop,discard' + ',nouuid' * (file_system == 'xfs')
        self.agent_options, self.controller_options, self.rack = ['--allow-import', f'{self.dir}/imports', *options], [], 'r' + name
        machines[name] = self
        sh(f'''set -e; ip netns add {name}; ip link add v{name} type veth peer name eth0 netns {name}; ip link set v{name} master hub up
            ip -n {name} addr add {self.ip}/24 dev eth0; ip -n {name} link set eth0 up; ip -n {name} link set lo up''')
        self.nft('add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add chain ip cut out { type filter hook output priority 0; }')
        for mount in self.mounts:
            make = 'mkfs.xfs -q' if file_system == 'xfs' else 'mkfs.ext4 -q -b 4096 -m 0'
            sh(f'set -e; mkdir {mount}; truncate -s {size} {mount}.dev; {make} {mount}.dev; mount -o {self.mount_options} {mount}.dev {mount}')
        os.mkdir(f'{self.dir}/imports')
        for mount in self.mounts[1:]:
            os.mkdir(f'{mount}/tidewater'); self.agent_options += ['--drive', f'{mount}/tidewater']
        for mount in self.mounts: sh(f'sync -f {mount}')
        atexit.register(self.unmount)

    def command(self, role):
        line = super().command(role)
        if role == 'agent': line[line.index('--rack') + 1] = self.rack
        return self.prefix + line + self.controller_options * (role == 'controller')

    def unmount(self):
        self.kill()
        for mount in self.mounts: sp.run(['umount', '-l', mount], capture_output=True)

    def inside(self, line): return sh(f'nsenter --net=/run/netns/{self.name} {line}')
    def nft(self, rules): self.inside(f"nft '{rules}'")
    def cap_link(self, rate): self.inside(f'tc qdisc replace dev eth0 root tbf rate {rate} burst 256kb latency 50ms')

    def drop(self, *others, chains=('in', 'out')):
        "Silently drops the packets to and from those machines, or all packets if none is named."
        addresses = '{ ' + ', '.join(m.ip for m in others) + ' }' if others else '0.0.0.0/0'
        self.nft('; '.join(f'add rule ip cut {c} ip {"saddr" if c == "in" else "daddr"} {addresses} drop' for c in chains))

    def reconnect(self): self.nft('flush chain ip cut in; flush chain ip cut out')

    def signal(self, number, *roles):
        for role, process in list(self.running.items()):
            if not roles or role in roles: process.send_signal(number)

    def power_off(self):
        "Loses whatever had not reached the devices. Peers get no reset."
        self.signal(signal.SIGSTOP); self.drop()
        for mount in self.mounts:
            descriptor = os.open(mount, os.O_RDONLY)
            fcntl.ioctl(descriptor, SHUT_DOWN_FILE_SYSTEM, struct.pack('I', WITHOUT_FLUSHING)); os.close(descriptor)
        self.kill()
        for mount in self.mounts: power.erase_memory_of_mount(mount)
        for mount in self.mounts: assert until(lambda: sp.run(['umount', mount], capture_output=True).returncode == 0, 20), f'{mount} is busy'

    def power_on(self, mounts=None):
        for mount in mounts or self.mounts: self.mount(mount)
        self.reconnect(); self.start()

    def mount(self, mount): sh(f'mount -o {self.mount_options} {mount}.dev {mount}')

    def save_device(self):
        "Keeps a snapshot of the first device beside it."
        sh(f'fsfreeze -f {self.dir}; cp --sparse=always {self.dir}.dev {self.dir}.old; fsfreeze -u {self.dir}')

    def fill(self, leave=0):
        "Takes all free space but `leave` bytes, as another program on the host might."
        for mount in self.mounts:
            with open(f'{mount}/ballast', 'ab') as ballast:
                step, size = 1 << 26, os.path.getsize(ballast.name)
                while step >= 4096:
                    status = os.statvfs(mount)
                    try:
                        if status.f_bavail * status.f_frsize - step < leave: raise OSError
                        os.posix_fallocate(ballast.fileno(), size, step); size += step
                    except OSError: step //= 2

    def make_room(self):
        for mount in self.mounts:
            if os.path.exists(f'{mount}/ballast'): os.remove(f'{mount}/ballast')


def get(controller, path, timeout=2):
    "One request to the HTTP API, which is quicker than a command. None if there is no good answer."
    connection = http.client.HTTPConnection(controller.ip, 7400, timeout=timeout)
    try:
        connection.request('GET', '/v1/' + path); response = connection.getresponse()
        value = json.loads(response.read()) if response.status == 200 else None
        return value['items'] if isinstance(value, dict) and 'items' in value else value
    except (OSError, ValueError, http.client.HTTPException): return None
    finally: connection.close()


def open_uri(uri, wait=5):
    handle = nbd.NBD(); handle.set_strict_mode(0); handle.aio_connect_uri(uri)
    end = now() + wait
    while handle.aio_is_connecting() and now() < end: handle.poll(50)
    if not handle.aio_is_ready(): raise RuntimeError('no connection')
    return handle


def read_all(handle, wait=10):
    pieces, size = [], handle.get_size()
    for offset in range(0, size, 1 << 20):
        buffer = nbd.Buffer(min(1 << 20, size - offset))
        if not finish(handle, handle.aio_pread(buffer, offset), wait): raise RuntimeError('no answer')
        pieces.append(buffer.to_bytearray())
    return b''.join(pieces)


def put(handle, data, offset, wait=10, flags=0):
    "Whether the write was acknowledged in time."
    return finish(handle, handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset, flags=flags), wait)


def show(disk='db'): return tw(f'disk show {disk}')
def is_current(disk='db'): return (show(disk)['standby'] or {}).get('state') == 'current'
def background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True); thread.start(); return thread
