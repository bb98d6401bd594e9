"""What the stories of slow drives share. They need gcc and /dev/fuse, for the drive of rigs/drive.py."""
from rigs.cluster import *

os.environ['DRIVE_INSIDE'] = '1'
import itertools
import random
import threading

from rigs.drive import Drive


def agent_on_drive(name):
    drive = Drive(name, '1G'); atexit.register(stop_all); atexit.register(drive.__setitem__, 'delay_micros', 0); os.symlink(drive.dir, f'{ROOT}/{name}')
    agent(name)
    return drive

class Writer(threading.Thread):
    "A guest that wants `rate` scattered writes of 4 KiB a second, and flushes after every `flush_every`."
    def __init__(self, disk, rate, flush_every):
        super().__init__(daemon=True)
        self.disk, self.wanted, self.flush_every, self.guest = disk, rate, flush_every, connect(disk)
        self.times, self.blocks, self.is_over = [], {}, threading.Event(); self.start(); atexit.register(self.stop)
    def run(self):
        due, blocks = time.monotonic(), self.guest.get_size() // 4096
        while not self.is_over.wait(due - time.monotonic()):
            block = random.randrange(blocks); self.blocks[block] = os.urandom(4096); self.guest.pwrite(self.blocks[block], block * 4096)
            if len(self.times) % self.flush_every == 0: self.guest.flush()
            self.times.append(time.monotonic()); due = max(due + 1 / self.wanted, self.times[-1])
    def since(self, began):
        "Its writes a second and its longest stall."
        if not self.is_alive(): cannot("the guest's write failed")
        times = [began, *(at for at in self.times if at > began), time.monotonic()]
        return (len(times) - 2) / (times[-1] - began), max(after - before for before, after in itertools.pairwise(times))
    def stop(self): self.is_over.set(); self.join(60)
    def check(self):
        self.stop()
        if any(self.guest.pread(4096, block * 4096) != data for block, data in self.blocks.items()): verdict(True, f'{self.disk} has lost a write')
