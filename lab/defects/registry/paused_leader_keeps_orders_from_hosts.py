"""The leader of three controllers is paused, and another is elected. A host's long poll for its orders is given up when a report times out, but
goes on to the next controller in the list, which may be the paused one. It then waits there for 30 s. The host reports and is shown as up, but
hears of no new disk, move or failover. With `control` the leader is killed instead."""
from rigs.controllers import *
from concurrent.futures import ThreadPoolExecutor
HOSTS = [f'host{number}' for number in range(9)]
start_on_etcd(' '.join(HOSTS)); time.sleep(2)
old = leader()
controllers[old].send_signal(signal.SIGKILL if 'control' in sys.argv else signal.SIGSTOP)
ENV['TIDEWATER_CONTROLLER'] = ','.join(f'{IP}:{7400 + n}' for n in range(3) if n != old)
assert until(lambda: tw('status')['leader'] and leader() != old, 20, 0.2)
time.sleep(5); hosts_up(*HOSTS)
def seconds_to_obey(host):
    began = time.time(); tw(f'disk create on-{host} --size 1M --host {host}'); return round(time.time() - began, 1)
times = list(ThreadPoolExecutor(len(HOSTS)).map(seconds_to_obey, HOSTS))
verdict(max(times) > 10, f'under the new leader, hosts that were up took {times} s to make a disk', f'the hosts took {times} s')
