"""Machines that `init` and `join` set up, under TLS. Each has its own /etc, /var/lib and network, and a `systemctl` that only notes what is enabled.
`boot` then runs those units' own command lines, with the settings that the two commands have written."""
import re
import shlex
from pathlib import Path

from rigs.oncall_rig import *

for variable in ('TIDEWATER_INSECURE', 'TIDEWATER_CONTROLLER'): del ENV[variable]
ENV.update(PATH=f'{ROOT}/bin:{os.environ["PATH"]}', ETCDCTL_API='3', NO_COLOR='1')
sh(f'mkdir {ROOT}/bin; ln -s {BIN} {ROOT}/bin/tidewater; ip link add switch type bridge; ip address add 10.0.0.254/24 dev switch; ip link set switch up')
Path(f'{ROOT}/bin/systemctl').write_text('#!/bin/sh\nfor unit; do :; done\n[ "$1" != enable ] || touch /etc/enabled/$unit\n'); os.chmod(f'{ROOT}/bin/systemctl', 0o755)
machines = {}
class Machine:
    def __init__(self, name):
        self.name, self.ip, self.dir, self.units = name, f'10.0.0.{len(machines) + 1}', f'{ROOT}/{name}', {}; machines[name] = self
        pid = spawn(['unshare', '-nm', '--propagation', 'private', 'sleep', '3000'], 'ns').pid; self.enter = ['nsenter', '-n', '-m', f'-t{pid}', f'--wd={os.getcwd()}']
        assert until(lambda: Path(f'/proc/{pid}/comm').read_text() == 'sleep\n'); self.root = f'/proc/{pid}/root'
        sh(f'mkdir -p {self.dir}/etc {self.dir}/work {self.dir}/lib; ip link add {name} type veth peer name eth0 netns {pid}; ip link set {name} master switch up')
        self.do(f'''set -e; ip link set lo up; ip address add {self.ip}/24 dev eth0; ip link set eth0 up
            mount -t overlay -o lowerdir=/etc,upperdir={self.dir}/etc,workdir={self.dir}/work none /etc; mount --bind {self.dir}/lib /var/lib; mount -t tmpfs -o size=16M none /run
            for user in etcd tidewater tidewater-controller tidewater-authority; do id $user >/dev/null 2>&1 || useradd --system --no-log-init --user-group $user; done
            rm -rf /etc/tidewater /etc/etcd /etc/default/etcd; mkdir /etc/tidewater /etc/enabled /var/lib/etcd /var/lib/tidewater; cp deploy/debian/*.conf /etc/tidewater
            mount -t tmpfs -o size=400M none /var/lib/tidewater; echo {os.urandom(16).hex()} >/etc/machine-id''')
    def run(self, line, seconds=60): return sp.run([*self.enter, 'timeout', str(seconds), 'sh', '-c', line], env=ENV, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, check=False)
    def do(self, line, seconds=60):
        done = self.run(line, seconds)
        if done.returncode: raise RuntimeError(f'{line} on {self.name} exits {done.returncode}: {done.stdout}')
        return done.stdout
    def say(self, line, seconds=60):
        done = self.run(line, seconds); note(f'{self.name}$ {line}   (exit {done.returncode})' + ''.join('\n        ' + it for it in done.stdout.strip().splitlines())); return done
    def tw(self, line, seconds=60): return json.loads(self.do(f'tidewater {line} --json 2>{self.dir}/said || {{ cat {self.dir}/said; exit 1; }}', seconds))
    def settings(self, path): return dict(it.split('=', 1) for it in shlex.split(Path(self.root + path).read_text(), comments=True))
    def start(self, unit):
        if unit == 'etcd': values, line = self.settings('/etc/default/etcd'), 'tidewater etcd-guard --tls /etc/etcd/tidewater -- setpriv --pdeathsig KILL etcd'
        else:
            text = Path(f'deploy/debian/{unit}.service').read_text().replace('\\\n', ''); values = self.settings(re.search('EnvironmentFile=(.*)', text)[1])
            line = re.sub(r'\$\{?(\w+)\}?', lambda it: values[it[1]], re.search('ExecStart=/usr/bin/(.*)', text)[1])
        self.units[unit] = spawn([*self.enter, 'env', *(f'{k}={v}' for k, v in values.items()), *line.split()], f'{self.name}-{unit}')
        if unit == 'etcd':  # What `ExecStartPost` does.
            spawn([*self.enter, 'sh', '-c', 'until ls /var/lib/etcd/tidewater/member/wal/*.wal; do sleep 0.1; done; sed -i s/CLUSTER_STATE=new/CLUSTER_STATE=existing/ /etc/default/etcd'], 'post')
    def boot(self):
        for unit in os.listdir(f'{self.root}/etc/enabled'):
            if unit not in self.units: self.start(unit)
    def stop(self, *units):
        for unit in units or list(self.units): kill(self.units.pop(unit))
        assert 'etcd' in self.units or until(lambda: not self.do('ss -Hltn sport 2380'), 10, .1)
    def connect(self, export):
        "A guest of this machine, on the socket that `disk attach` has printed."
        h = nbd.NBD(); h.connect_uri(export.replace('socket=', f'socket={self.root}')); return h
    def etcdctl(self, line):
        tls = '--cacert ca-cert.pem --cert client-cert.pem --key client-key.pem'
        return self.run(f'cd /etc/etcd/tidewater; etcdctl --endpoints https://{self.ip}:2379 --dial-timeout 2s --command-timeout 2s {tls} {line} 2>/dev/null').stdout
def route(verb, one, others):
    for other in others: one.do(f'ip route {verb} blackhole {other.ip}'); other.do(f'ip route {verb} blackhole {one.ip}')
def cut(one, *others): route('add', one, others)
def heal(one, *others): route('del', one, others)
def join(machine, token): machine.do(f'tidewater join {token} --rack r{machine.name} --accept-shared-drive'); machine.boot()
def init(first, *others):
    tokens = first.tw(f'init {" ".join(f"{it.name}={it.ip}" for it in (first, *others))} --rack r{first.name} --accept-shared-drive')['tokens']; first.boot()
    for it in others: join(it, tokens[it.name])
def await_hosts(operator, *wanted, flags=''):
    assert until(lambda: {it.name for it in wanted} <= {it['name'] for it in operator.tw(f'host list {flags}') if it['up']}, 90, .3), 'hosts are not up'
