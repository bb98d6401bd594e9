"""A small fleet whose hosts can be stopped and started again, on top of lab/defects/rigs/cluster.py.
Each host has a tmpfs and a loopback address of its own. Run its stories as root, from the project's root."""
import json
import time  # noqa: F401
from concurrent.futures import ThreadPoolExecutor

from rigs import cluster  # noqa: F401
from rigs.cluster import *

lines, running = {}, {}
def ip_of(name): return f'127.0.1.{hosts.index(name) + 1}'
def add_host(name, size='200M', rack=None, options=''):
    mount(name, f'-t tmpfs -o size={size} none'); hosts.append(name)
    lines[name] = f'{BIN} agent --name {name} --rack {rack or "r" + name} --data {ROOT}/{name}/data --listen {ip_of(name)}:7500 --nbd {ip_of(name)}:7600 {options}'
    power_on(name)
parent = ThreadPoolExecutor(1)  # A daemon is killed when the thread that started it ends.
def power_on(name): running[name] = parent.submit(spawn, lines[name]).result()
def power_off(name, is_orderly=False):
    process = running.pop(name); (process.terminate if is_orderly else process.kill)(); process.wait()
def start_controller(options=''):
    mount('registry', '-t tmpfs -o size=256M none')
    lines['controller'] = f'{BIN} controller --listen {ENV["TIDEWATER_CONTROLLER"]} --store {ROOT}/registry/store {options}'
    power_on('controller'); await_hosts()
def await_hosts():
    await_('the hosts', lambda: (it := run('host list --json')).returncode == 0 and sum(host['up'] for host in json.loads(it.stdout)) == len(hosts))
def host(name): return next(it for it in tw('host list') if it['name'] == name)
def turn(rollout, name): return next(it for it in tw(f'rollout show {rollout}')['hosts'] if it['name'] == name)
def await_turn(rollout, name, state, seconds=60): await_(f'{name} to be {state}', lambda: turn(rollout, name)['state'] == state, seconds)
def state_of(rollout): return tw(f'rollout show {rollout}')['state']
def owner(disk): return next(copy['host'] for copy in show(disk)['copies'] if copy['role'] == 'owner')
def fill(disk, host, size_mib, options=''):
    "Makes a disk that is full of data which does not compress."
    tw(f'disk create {disk} --host {host} --size {size_mib}M {options}'); guest = connect(disk)
    for at in range(size_mib): guest.pwrite(os.urandom(MIB), at * MIB)
    guest.flush(); guest.shutdown()
def say(line, seconds=30):
    "Runs a command, and prints it with all that it has said."
    done = run(line, seconds); print(f'$ tidewater {line}  # exits {done.returncode}\n{(done.stdout + done.stderr).replace(ROOT, "").rstrip()}'); return done
def panics(): return [line.strip() for line in sh('grep -a -A1 "panicked at" log', False).stdout.splitlines()]
