"""A small fleet whose hosts can be stopped and started again, on top of lab/defects/findings/cluster.py.
Each host has a tmpfs and a loopback address of its own. Run its stories as root, from the project's root."""
import sys

sys.path.insert(0, 'lab/defects/findings')
import json
import time
from concurrent.futures import ThreadPoolExecutor

import cluster  # noqa: F401
from cluster import *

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
def owner(disk): return next(copy['host'] for copy in show(disk)['copies'] if copy['role'] == 'owner')
def fill(disk, host, size_mib, options=''):
    "Makes a disk that is full of data which does not compress."
    tw(f'disk create {disk} --host {host} --size {size_mib}M {options}'); guest = connect(disk)
    for at in range(size_mib): guest.pwrite(os.urandom(MIB), at * MIB)
    guest.flush(); guest.shutdown()
def say(line, seconds=30):
    "Runs a command, and prints it with all that it has said."
    done = run(line, seconds); print(f'$ tidewater {line}  # exits {done.returncode}\n{(done.stdout + done.stderr).replace(ROOT, "").rstrip()}'); return done
def path_on(disk, host): return await_(f'the path of {disk} on {host}', lambda: next((it['path'] for it in show(disk)['copies'] if it['host'] == host), None))
def delete_image(disk, host):
    "Deletes a copy's image behind its agent's back, and waits until the controller says so, or has given that copy up."
    path = path_on(disk, host); sh(f'rm {path}')
    is_in_use = lambda: any(it['path'] == path and it['role'] in ('owner', 'standby', 'incoming') for it in show(disk)['copies'])
    await_('the report', lambda: 'has been deleted' in run(f'disk show {disk}').said or not is_in_use(), 30); say('alerts')
def images(host): return sh(f'find {host} -name image.raw', False).stdout.split()
def restart(name): power_off(name, True); power_on(name)
def read(disk, length=4096):
    "The first bytes of the disk, or None if it is not served within 15 s."
    time.sleep(3)
    return connect(disk).pread(length, 0) if until(lambda: show(disk)['serving'], 12) else None
def write(disk, data): guest = connect(disk); guest.pwrite(data, 0); guest.flush(); guest.shutdown()
