"""A sync standby whose drive takes 0.6 s for a sync is never marked as in sync again, although guests wait for it and no alert fires (P42, P78).

The standby is current when its drive becomes slow, and stays so. The owner's agent is then restarted, which clears the mark. The owner gives the
standby a fixed 500 ms to confirm, and tries for ever. When the owner dies, `standby promote` is refused. With `control`, a sync takes 0.1 s.

The owner's drive is as slow, because the standby would otherwise limp, and rightly not be waited for (P180). With `alone` it is not, and the standby
may stay out, but only if the guest does not wait for it and an alert says so. It must then be back within 30 s of its repair."""
import os, sys
DEFECTS = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
from rigs.rig import *

open(f'{ROOT}/slow.c', 'w').write('''#define _GNU_SOURCE
#include <stdlib.h>
#include <unistd.h>
#include "plain_syncs.h"
int fdatasync(int fd) {
  if (!access(getenv("ARM"), F_OK)) usleep(MICROSECONDS);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}''')
sp.check_call(['cc', '-shared', '-fPIC', f'-DMICROSECONDS={100_000 if "control" in sys.argv else 600_000}', '-I', DEFECTS, '-o', f'{ROOT}/slow.so', f'{ROOT}/slow.c', '-ldl'])
start(names=('cedar',))
ENV.update(LD_PRELOAD=f'{ROOT}/slow.so', ARM=f'{ROOT}/arm'); agent('birch')
if is_alone := 'alone' in sys.argv: del ENV['LD_PRELOAD']
agent('ash')
assert until(lambda: sum(host['up'] for host in tw('host list')) == 3)
tw('disk create db --size 8M --host ash'); tw('standby add db --to birch --sync'); current('db')
guest, waits = conn('cedar', 'follow/db'), []
def work():
    while True: began = time.time(); guest.pwrite(os.urandom(4096), 0); guest.flush(); waits.append(time.time() - began); time.sleep(0.02)
threading.excepthook = lambda _: None; threading.Thread(target=work, daemon=True).start()
open(ENV['ARM'], 'w'); time.sleep(10); assert is_alone or standby('db')['can_promote'], standby('db')
agents['ash']['p'].terminate(); agents['ash']['p'].wait(); agent('ash'); assert until(lambda: tw('disk show db')['epoch'] > 1)
waits.clear()
def limps(): return len(waits) >= 20 and max(waits[-20:]) < 0.5 and any(alert['kind'] == 'standby_error' for alert in tw('alerts'))
is_marked = until(lambda: standby('db')['can_promote'] or is_alone and limps(), 60, 0.5)
if is_alone and is_marked:
    os.remove(ENV['ARM']); is_back = until(lambda: standby('db')['can_promote'], 30, 0.5)
    print('ok: the standby is in sync after its repair' if is_back else f'DEFECT: 30 s after its repair the standby is {standby("db")}'); sys.stdout.flush(); clean(); os._exit(int(not is_back))
shown, firing, wait = standby('db'), [alert['kind'] for alert in tw('alerts')], min(waits[-5:], default=0)
agents['ash']['p'].kill(); answer = tw('standby promote db', check=False)
print(f'the standby is {shown["state"]} by {shown["lag_seconds"]} s, a flush takes {wait:.2f} s, and the alerts are {firing}; the promotion gives {answer.get("error") or answer["owner"]}')
print('ok: the standby is in sync again' if is_marked else 'DEFECT: 60 s after the restart the standby is not in sync, although the guest waits for it'); sys.stdout.flush(); clean(); os._exit(int(not is_marked))
