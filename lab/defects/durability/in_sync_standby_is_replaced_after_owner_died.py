"""db has a current sync standby on birch, and birch is prepared for an evacuation, so a replacement follows on cedar. The link to
cedar is a moment late, the guest flushes a write, and the owner dies. birch has that write, and could be promoted. The evacuation is
started in the next second or two. The leader still trusts the dead owner's last report, in which the replacement had caught up, so it
makes cedar the standby and retires birch. `failover` is then refused, and the `disk recover` that it advises lacks the flushed write.
The copy on birch is not kept, `disk show` does not list it, no alert names it, and birch is called safe to power off."""
from rigs.controllers import *
from rigs.relay import Relay
OLD, NEW = 1, 2
start('ash birch')
relay = Relay(IP, 7502); agent('cedar', '--advertise', relay.address); hosts_up('cedar')
tw('disk create db --size 16M --host ash'); write('ash', 'db', OLD)
tw('standby add db --to birch --sync'); current('db')
evacuation = tw('evacuate --host birch --prepare --wait')['id']; time.sleep(2)
guest = conn('ash', 'db')
relay.cut(); guest.pwrite(bytes([NEW]) * 4096, 0, nbd.CMD_FLAG_FUA); kill_host('ash')
before = disk('db')['standby']
assert (before['host'], before['state'], before['can_promote']) == ('birch', 'current', True), before
time.sleep(1); tw(f'evacuation start {evacuation}')
await_down('ash')
print('copies:', [(c['host'], c['role']) for c in disk('db')['copies']], '; alerts:', alerts())
print('host wait birch --safe: exit', run('host wait birch --safe', timeout=10).returncode)
result = run('failover --host ash')
print('failover: exit', result.returncode, json.loads(result.stdout).get('refused'))
if result.returncode == 0: value = read(disk('db')['owner'], 'db')
else: value = read(tw('disk recover db --as db2')['owner'], 'db2')
verdict(value != NEW, 'the in-sync standby was retired after its owner had died, so the failover was refused and the recovered disk lacks a flushed write', 'the flushed write survived')
