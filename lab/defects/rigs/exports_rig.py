"""Hosts that can be killed, paused and cut off, each in a network namespace, on top of lab/defects/rigs/cluster.py."""
from pathlib import Path

from rigs.cluster import *

# isort: split
from rigs import vguest  # noqa: F401


class Site:
    "The controller is at 10.9.0.100, and the hosts at 10.9.0.1 and on."
    def __init__(self, *names, options='', binary=BIN):
        self.names, self.options, self.enter, self.daemons = names, options, network(names), {}
        self.binary = dict.fromkeys((*names, 'controller'), binary)
        for name in names: sh(f'{self.enter[name]} ip link set eth0 mtu 1500 gso_max_segs 65535')
        for name in self.binary: self.start(name)
        self.await_hosts()
    def await_hosts(self):
        await_('the hosts', lambda: (it := run('host list --json')).returncode == 0 and sum(host['up'] for host in json.loads(it.stdout)) == len(self.names))
    def ip(self, name): return '10.9.0.100' if name == 'controller' else f'10.9.0.{self.names.index(name) + 1}'
    def start(self, name):
        line = f'{self.binary[name]} controller --listen {ENV["TIDEWATER_CONTROLLER"]} --store {ROOT}/store' if name == 'controller' else (
            f'{self.enter[name]} {self.binary[name]} agent --name {name} --rack r{name} --data {ROOT}/{name} --listen {self.ip(name)}:7500 '
            f'--nbd {self.ip(name)}:7600 --nbd-socket {ROOT}/{name}.nbd {self.options}')
        self.daemons[name] = sp.Popen(['setpriv', '--pdeathsig', 'KILL', *shlex.split(line)], cwd=ROOT, env=ENV, stdin=sp.DEVNULL, stdout=open(f'{ROOT}/{name}.log', 'a'), stderr=sp.STDOUT)  # noqa: SIM115
        started.append(self.daemons[name])
    def end(self, name, how=signal.SIGKILL): self.daemons[name].send_signal(how); self.daemons[name].wait()
    def restart(self, name, how=signal.SIGKILL): self.end(name, how); self.start(name)
    def cut(self, one, other, verb='add'):
        "Drops every packet between two machines, in silence."
        for here, there in (one, other), (other, one):
            link = 'dev eth0' if here in self.enter else 'dev switch'
            entry = f'replace {self.ip(there)} lladdr 02:00:00:00:99:99 nud permanent' if verb == 'add' else f'del {self.ip(there)}'
            sh(f'{self.enter.get(here, "")} ip neighbour {entry} {link}')
    def mend(self, one, other): self.cut(one, other, 'del')
    def log(self, name): return Path(f'{ROOT}/{name}.log').read_text()

def open_nbd(uri): guest = nbd.NBD(); guest.connect_uri(uri); return guest
def answer(guest, cookie, seconds):
    "Returns 'done', an error's text, or None if the request has no answer by then."
    end = time.monotonic() + seconds
    try:
        while not guest.aio_command_completed(cookie):
            if time.monotonic() > end: return None
            guest.poll(100)
    except nbd.Error as error: return str(error)
    return 'done'
def write(guest, value, offset=0, seconds=10, length=4096):
    return answer(guest, guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([value]) * length), offset), seconds)
