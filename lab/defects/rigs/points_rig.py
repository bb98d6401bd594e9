"""A protected VM whose guest writes one numbered sequence across its disks, so that each recovered VM can be compared with one instant."""
import os, sys
from rigs.controllers import *
import array, random, struct
class Vm:
    def __init__(self, mib=8, disks=('root', 'data'), create=True):
        self.disks, self.blocks, self.writes, self.recoveries = disks, mib * 256, [], 0
        for d in disks * create: tw(f'disk create {d} --size {mib}M --host ash --vm web')
    def put(self, h, d, block, count):
        self.writes.append((d, block, count))
        h.pwrite(struct.pack('Q', len(self.writes)) * 512 * count, block * 4096)
    def fill(self):
        for d in self.disks:
            h = conn(disk(d)['owner'], d)
            for block in range(0, self.blocks, 256): self.put(h, d, block, 256)
            h.flush(); h.shutdown()
    def write(self):
        handles = {d: conn(disk(d)['owner'], d) for d in self.disks}
        for d in self.disks * 5: self.put(handles[d], d, random.randrange(self.blocks - 64), random.randrange(1, 64))
        for h in handles.values(): h.flush(); h.shutdown()
    def recover(self):
        "Returns the number of writes in the recovered VM, or why there is none."
        self.recoveries += 1; name = f'r{self.recoveries}'; r = run(f'vm recover web --as {name}')
        if r.returncode: return r.stderr.strip()[:150]
        images = {}
        for d in self.disks:
            h = conn(disk(f'{name}-{d}')['owner'], f'{name}-{d}'); images[d] = array.array('Q')
            for at in range(0, self.blocks * 4096, 1 << 20): images[d] += array.array('Q', bytes(h.pread(1 << 20, at)))[::512]
            h.shutdown(); tw(f'disk delete {name}-{d} --force')
        newest = max(map(max, images.values())); expected = {d: array.array('Q', [0]) * self.blocks for d in self.disks}
        for value, (d, block, count) in enumerate(self.writes[:newest], 1): expected[d][block:block + count] = array.array('Q', [value]) * count
        return newest if images == expected else 'WRONG DATA: the recovered disks equal no instant'
    def layout(self): return {d: [(c['host'], c['role']) for c in disk(d)['copies']] for d in self.disks}
    def move(self, d, host): tw(f'move start {d} --to {host} --wait'); self.write()
