"""Every process runs the new executable, but `upgrade finish` has not been run, so the cluster is still at version 8. The story is then that of
controller/in_sync_standby_is_replaced_after_owner_died.py: a standby's host is evacuated, the link to its replacement is a moment late, the guest
flushes a write, and the owner dies. Version 8 cannot store the owner's mark of a replacement, so the leader trusts the
dead owner's last report. It needs the executable of `scripts/build-previous`, which it builds unless TIDEWATER_PREVIOUS_BINARY names it.
With the argument `control` the upgrade is finished first. With `failover`, a recovered disk is not enough."""
from common import *
from relay import Relay
OLD, HOSTS = previous_binary(), 'ash birch cedar'.split()
relay, reports = Relay(IP, 7502), Relay(IP, 7400)
FLAGS = dict(ash=['--controller', reports.address], birch=[], cedar=['--advertise', relay.address])
def start_agent(name, binary): agent(name, '--reserve', '8M', *FLAGS[name], binary=binary)
controller(binary=OLD)
for name in HOSTS: start_agent(name, OLD)
hosts_up(*HOSTS)
kill(controllers[0]); controller()
for name in HOSTS: kill(agents[name]['p']); start_agent(name, BIN)
hosts_up(*HOSTS)
if 'control' in sys.argv: assert until(lambda: run('upgrade finish').returncode == 0, 30, 0.5)
print('the cluster has version', tw('upgrade status')['cluster_version'])
tw('disk create db --size 16M --host ash'); guest = conn('ash', 'db'); guest.pwrite(b'\1' * 4096, 0, nbd.CMD_FLAG_FUA)
tw('standby add db --to birch --sync'); current('db')
# Version 8 cannot prepare an evacuation. To fix the moment, the report which says that the replacement has caught up is a little late.
relay.cut(); tw('evacuate --host birch')
assert until(lambda: any(copy['host'] == 'cedar' for copy in disk('db')['copies']), 20, 0.1), disk('db')
time.sleep(1); held = []
def hold(number, is_request, data):
    if is_request and not any(data is it for it in held): held.append(data)
    return is_request
reports.holds = hold; assert until(lambda: held, 5, 0.01)
relay.release(); time.sleep(1)
early = list(held); reports.holds = lambda number, is_request, data: not any(data is it for it in early) and hold(number, is_request, data)
assert until(lambda: len(held) > len(early), 5, 0.01); time.sleep(0.6)
relay.cut(); guest.pwrite(b'\2' * 4096, 0, nbd.CMD_FLAG_FUA); kill(agents['ash']['p'])
before = disk('db')['standby']
assert (before['host'], before['state'], before['can_promote']) == ('birch', 'current', True), before
reports.release(); time.sleep(2)
assert until(lambda: not next(h for h in tw('host list') if h['name'] == 'ash')['up'], 20, 0.2)
print('copies:', [(c['host'], c['role']) for c in disk('db')['copies']])
is_promoted = run('failover --host ash').returncode == 0
if 'failover' in sys.argv and not is_promoted: verdict(True, 'at version 8 the in-sync standby was retired after its owner had died, and the failover is refused', '')
name = 'db' if is_promoted else tw('disk recover db --as db2')['name']
verdict(conn(disk(name)['owner'], name).pread(4096, 0)[0] != 2, 'at version 8 the in-sync standby was retired after its owner had died, and the recovered disk lacks a flushed write', 'the flushed write survived')
