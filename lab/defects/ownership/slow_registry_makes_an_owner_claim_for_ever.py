"""A disk is never served again while the registry takes 3 s for a commit, although every commit succeeds (P44, P78).

The embedded store's syncs are slow. The sync standby's agent dies, so the owner claims an epoch in order to go on alone. It stops waiting for the answer after 2.5 s.
The claim takes effect, the repeat is refused, and so the owner claims the next epoch, for ever. The guest hangs. With `control`, a sync takes 1.5 s."""
import os, sys
from rigs.rig import *

open(f'{ROOT}/slow.c', 'w').write('''#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int fd) {
  if (!access(getenv("ARM"), F_OK)) usleep(MICROSECONDS);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}''')
sp.check_call(['cc', '-shared', '-fPIC', f'-DMICROSECONDS={1_500_000 if "control" in sys.argv else 3_000_000}', '-o', f'{ROOT}/slow.so', f'{ROOT}/slow.c', '-ldl'])
ENV.update(LD_PRELOAD=f'{ROOT}/slow.so', ARM=f'{ROOT}/arm'); start(names=()); del ENV['LD_PRELOAD']
for name in 'ash', 'birch': agent(name)
assert until(lambda: sum(host['up'] for host in tw('host list')) == 2)
tw('disk create db --size 8M --host ash'); tw('standby add db --to birch --sync'); current('db')
guest, answered = conn('ash', 'follow/db'), []
open(ENV['ARM'], 'w'); agents['birch']['p'].kill(); agents['birch']['p'].wait(); began = time.time()
threading.excepthook = lambda _: None
threading.Thread(target=lambda: (guest.pwrite(b'x' * 4096, 0), answered.append(time.time() - began)), daemon=True).start()
until(lambda: answered, 90)
print(f'ok: the write took {answered[0]:.0f} s' if answered else f'DEFECT: the write has no answer after 90 s, and the owner has won {tw("disk show db")["epoch"] - 1} epochs meanwhile')
sys.stdout.flush(); clean(); os._exit(int(not answered))
