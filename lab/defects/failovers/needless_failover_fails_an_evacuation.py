"""`ash` is being evacuated, and falls silent for longer than `--failover-after`. It reports again just after the automatic failover has begun, so that is
called off. The failover has aborted the evacuation's moves, which the evacuation takes for an operator's wish, so it fails and leaves the VM on `ash`.
With `control`, `ash` is back before the failover is due."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar', 'elm', flags=('--failover-after', '10s'))
for disk in 'root', 'data': tw(f'disk create {disk} --size 16M --host ash --vm web'); put(disk, os.urandom(16 << 20))
tw('vm protect web --to birch --sync'); current('root'); current('data'); tw('rack set rash --uplink 1MB'); time.sleep(1.5)
id = tw('evacuate --host ash')['id']; time.sleep(1)
agents['ash']['p'].send_signal(signal.SIGSTOP)
if CONTROL: time.sleep(6)
else: assert until(lambda: any(m['to'] == 'birch' for m in tw('move list --active')), 30)
agents['ash']['p'].send_signal(signal.SIGCONT); time.sleep(2); tw('rack set rash --uplink none')
def shown(): return tw(f'evacuation show {id}')
until(lambda: shown()['state'] in ('completed', 'failed'), 40, 0.2)
print([(m['disk'], m['to'], m['state'], m['error']) for m in tw('move list')])
verdict(shown()['state'] != 'completed', f'the evacuation is {shown()["state"]}: {shown()["error"]}', 'ash is empty')
