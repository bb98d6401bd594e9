"""`etcd-guard` keeps a member down although it could start (P78). Each member runs under it, as `init` and `join` set it up.

One machine is dead, and the member on another is down for three minutes while its machine is up. The third has no quorum meanwhile. With `control`, that lasts only a moment.
With `forced`, two machines are dead, and the last member is started with `--force-new-cluster`, as etcd's manual says. With `control` too, that is given as a variable."""
import subprocess as sp
import sys
import time

from rigs.sites import BIN, ENV, Machine, sh, until, verdict

IS_CONTROL, options = 'control' in sys.argv, []
ash, birch, cedar = members = [Machine(name, 'etcd controller') for name in ('ash', 'birch', 'cedar')]
def guarded(member):
    etcd = Machine.command(member, 'etcd'); flags = [word for flag in ('--data-dir', '--advertise-client-urls', '--initial-cluster') for word in etcd[etcd.index(flag):][:2]]
    return [BIN, 'etcd-guard', *flags, '--', 'setpriv', '--pdeathsig', 'KILL', *etcd, *options]
def has_quorum(member): return sp.run(f'etcdctl --endpoints {member.ip}:2379 --command-timeout 2s get any'.split(), env=ENV, capture_output=True, check=False).returncode == 0
def die(member): sh(f'ip link set v{member.name} down'); member.kill()
for member in members: member.command = lambda _, member=member: guarded(member); member.start('etcd')
assert until(lambda: all(map(has_quorum, members)))

die(birch); ash.kill()
if 'forced' in sys.argv:
    die(cedar); time.sleep(1)
    if IS_CONTROL: ENV.update(ETCD_FORCE_NEW_CLUSTER='true')
    else: options.append('--force-new-cluster')
else: time.sleep(1 if IS_CONTROL else 200)
ash.start('etcd'); ENV.pop('ETCD_FORCE_NEW_CLUSTER', None); began = time.monotonic()
verdict(not until(lambda: has_quorum(ash), 30), 'the member has not started after 30 s', f'the member serves after {time.monotonic() - began:.1f} s')
