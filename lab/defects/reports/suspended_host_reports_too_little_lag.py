"""An async standby misses a flushed write, and its owner's host is then suspended for 20 s. Linux's monotonic clock stops meanwhile.
Afterwards the lag is shown as a second or two, and its alert ends, although the write that the standby lacks is over 20 s old.
journal/clocks.md admits to this. The suspension is imitated by SIGSTOP and suspend.c, which holds back CLOCK_MONOTONIC alone. Needs gcc."""
import mmap, struct
from rigs.relayed import *
sp.run(['gcc', '-shared', '-fPIC', '-O', '-o', f'{ROOT}/suspend.so', os.path.dirname(os.path.abspath(__file__)) + '/suspend.c', '-ldl'], check=True)
with open(f'{ROOT}/suspended', 'w+b') as file: file.truncate(8); suspended = mmap.mmap(file.fileno(), 8)
peer = Relay(IP, 7501); start_controller()
ENV.update(LD_PRELOAD=f'{ROOT}/suspend.so', SUSPENDED_FOR=f'{ROOT}/suspended'); agent('ash'); del ENV['LD_PRELOAD']
agent('birch', '--advertise', peer.address); hosts_up('ash', 'birch')
tw('disk create db --size 16M --host ash'); tw('standby add db --to birch'); current('db'); time.sleep(2)
guest = conn('ash', 'db'); peer.cut(); assert finish(guest, send(guest, 2), 5); written = time.time()
owner = agents['ash']['p']; owner.send_signal(signal.SIGSTOP); time.sleep(0.2); time.sleep(20)
suspended[:] = struct.pack('q', 20 * 10**9); owner.send_signal(signal.SIGCONT)
samples = []
for _ in range(20): age = time.time() - written; samples.append((standby('db')['lag_seconds'] - age, age, alerts())); time.sleep(0.2)
assert conn('birch', 'db').pread(512, 0)[0] == 0, 'the standby has the write'
shortfall, age, firing = min(samples)
verdict(shortfall < -1, f'the lag is shown as {age + shortfall:.1f} s where it is {age:.1f} s; alerts {firing}', 'the lag stayed an upper bound')
