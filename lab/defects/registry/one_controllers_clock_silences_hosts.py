"""One of three controllers has a wrong clock, and the hosts that ask it never go on to the sound leader (P10, P78).

Under TLS, the wall clock of a follower jumps two years ahead, so that it turns every new connection down as expired. The other follower
is then stopped for a reboot, and the hosts which used it look for another controller. A TLS alert counts as a final refusal, and the
controller that sent it even becomes the preferred one. So a sixth of the hosts fall silent, and --failover-after fences their guests.
With `control`, the first follower is paused instead."""
import glob, os, signal, sys, time
from rigs import tlsrig, rig
from rigs.tlsrig import IP, ROOT, controllers, log, tw, until, up, verdict

HOSTS, OPTIONS = [f'h{n}' for n in range(18)], ('--failover-after', '10s')
def set_clock(offset): open(f'{ROOT}/next', 'w').write(offset); os.rename(f'{ROOT}/next', f'{ROOT}/clock')
def ask(*names): rig.ENV['TIDEWATER_CONTROLLER'] = ','.join(f'{IP}:{controllers[name]["port"]}' for name in names)

rig.ENV['TIDEWATER_TLS'], store = tlsrig.issue('operator', 'olga'), tlsrig.etcd()
tlsrig.controller('one', store, *OPTIONS); assert until(lambda: 'this controller leads' in log('one'))
set_clock('+0')
faked = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=f'{ROOT}/clock', NO_FAKE_STAT='1',
             FAKETIME_CACHE_DURATION='1', FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0')
rig.ENV.update(faked); tlsrig.controller('two', store, *OPTIONS)
for variable in faked: del rig.ENV[variable]
tlsrig.controller('three', store, *OPTIONS)
assert until(lambda: all('loaded the registry' in log(name) for name in controllers))
for host in HOSTS: tlsrig.agent(host)
ask('one', 'three'); assert until(lambda: up() == set(HOSTS), 40, 0.2)
for n, host in enumerate(HOSTS):
    tw(f'disk create d{n} --size 4M --host {host}'); tw(f'standby add d{n} --sync'); tw(f'disk attach d{n} --host {host}')
assert until(lambda: all(disk['standby']['can_promote'] for disk in tw('disk list')))

if 'control' in sys.argv: controllers['two']['p'].send_signal(signal.SIGSTOP)
else: set_clock('+730d')
time.sleep(3)
controllers['three']['p'].terminate(); controllers['three']['p'].wait(); ask('one')
time.sleep(25)
silent, fenced = sorted(set(HOSTS) - up()), [disk['name'] for disk in tw('disk list') if disk['fenced']]
for host in silent[:1]: print(*[line for line in log(host).splitlines() if 'cannot report' in line][-1:])
verdict([f'{silent} are silent although the leader is sound and in reach, and the guests of {fenced} are fenced'] if silent or fenced else [], 'every host has found the leader')
