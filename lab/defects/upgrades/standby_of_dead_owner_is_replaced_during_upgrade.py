"""Every process runs the new executable, but `upgrade finish` has not been run. The story is then that of
durability/in_sync_standby_is_replaced_after_owner_died.py: a standby's host is evacuated, the link to its replacement is a moment late, the guest
flushes a write, and the owner dies. The failover must succeed, with that write. With the argument `old-owner`, the owner still runs the previous
release. With `control`, the upgrade is finished first."""
import sys
import time

import nbd
from rigs.relay import Relay
from rigs.upgrades import (
    BIN,
    IP,
    agent,
    agents,
    conn,
    controller,
    controllers,
    current,
    disk,
    hosts_up,
    kill,
    previous_binary,
    run,
    tw,
    until,
    verdict,
)

OLD, HOSTS = previous_binary(), ['ash', 'birch', 'cedar']
relay, reports = Relay(IP, 7502), Relay(IP, 7400)
FLAGS = {'ash': ['--controller', reports.address], 'birch': [], 'cedar': ['--advertise', relay.address]}

controller(binary=OLD)
for name in HOSTS:
    agent(name, '--reserve', '8M', *FLAGS[name], binary=OLD)
hosts_up(*HOSTS)
kill(controllers[0])
controller()
for name in HOSTS:
    kill(agents[name]['p'])
    agent(name, '--reserve', '8M', *FLAGS[name], binary=OLD if name == 'ash' and 'old-owner' in sys.argv else BIN)
hosts_up(*HOSTS)
if 'control' in sys.argv:
    assert until(lambda: run('upgrade finish').returncode == 0, 30, 0.5)
print('the cluster has version', tw('upgrade status')['cluster_version'])
tw('disk create db --size 16M --host ash')
guest = conn('ash', 'db')
guest.pwrite(b'\1' * 4096, 0, nbd.CMD_FLAG_FUA)
tw('standby add db --to birch --sync')
current('db')

# To fix the moment, the report which says that the replacement has caught up is a little late.
relay.cut()
tw('evacuate --host birch')
assert until(lambda: any(copy['host'] == 'cedar' for copy in disk('db')['copies']), 20, 0.1), disk('db')
time.sleep(1)
held = []


def hold(number, is_request, data):
    if is_request and not any(data is it for it in held):
        held.append(data)
    return is_request


reports.holds = hold
assert until(lambda: held, 5, 0.01)
relay.release()
time.sleep(1)
early = list(held)
reports.holds = lambda number, is_request, data: not any(data is it for it in early) and hold(number, is_request, data)
assert until(lambda: len(held) > len(early), 5, 0.01)
time.sleep(0.6)
relay.cut()
guest.pwrite(b'\2' * 4096, 0, nbd.CMD_FLAG_FUA)
kill(agents['ash']['p'])
before = disk('db')['standby']
assert (before['host'], before['state'], before['can_promote']) == ('birch', 'current', True), before
reports.release()
time.sleep(2)
assert until(lambda: not next(host for host in tw('host list') if host['name'] == 'ash')['up'], 20, 0.2)
print('copies:', [(copy['host'], copy['role']) for copy in disk('db')['copies']])
if run('failover --host ash').returncode != 0:
    verdict(True, 'the in-sync standby was retired after its owner had died, and the failover is refused', '')
verdict(conn(disk('db')['owner'], 'db').pread(4096, 0)[0] != 2, 'the disk lacks a flushed write after its failover', 'the flushed write survived')
