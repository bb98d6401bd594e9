"""ash, birch and cedar run etcd, and cedar's member has lost its data. birch has been evacuated for a repair, and `host wait birch --safe` rightly waits for cedar.
The operator replaces the member as the runbook says, which begins with `etcdctl member remove`. At that moment the wait exits 0, and `registry_unhealthy` ends,
although etcd needs birch as much as before. birch is powered off, and the registry has no majority. Not even `member add` works then.

Right: a member that the rest cannot do without is not safe. Only a cluster's only controller is excepted. With `control`, the member has not been removed yet."""
from rigs.fleet_etcd_rig import *


def etcdctl(line): return sh(f'ETCDCTL_API=3 etcdctl --endpoints {ip_of("ash")}:2379 {line}', False)
member = next(line.split(',')[0] for line in etcdctl('member list').stdout.splitlines() if 'cedar' in line)
power_off('etcd-cedar'); tw('evacuate --host birch --wait'); time.sleep(4)
waiting = spawn(f'{BIN} host wait birch --safe')
if say('host wait birch --safe', 5).returncode == 0: cannot('birch is safe beside a dead member')
if not IS_CONTROL: await_('the removal', lambda: etcdctl(f'member remove {member}').returncode == 0, 20)
if not until(lambda: waiting.poll() == 0, 20): verdict(False, '', 'birch is not called safe')
say('host wait birch --safe', 5); say('alerts'); machine_off('birch')
code = say('disk create new --size 1M --host douglas', 60).returncode
verdict(True, f'birch was called safe while etcd needed it for a majority. With birch off, `disk create` exits {code}')
