"""Additions to rig.py for stories about the controllers: their flags, several of them on etcd, and exit codes.

A story exits 1 while its defect is there, 0 once it is gone, and 2 if the story itself could not be set up."""
import json, os, re, signal, socket, subprocess as sp, sys, threading, time, traceback
import nbd; from rigs import rig
from rigs.rig import BIN, ENV, IP, ROOT, agent, agents, conn, log, spawn, tw, until

def setup_failed(*error):
    traceback.print_exception(*error); print('SETUP FAILED', flush=True); keep_logs(); rig.clean(); os._exit(2)
sys.excepthook = setup_failed
def keep_logs():
    if os.environ.get('RIG_LOGS'): sp.run(f'mkdir -p $RIG_LOGS; cp {ROOT}/*.log $RIG_LOGS', shell=True)
controllers = {}

def controller(*flags, number=0, store=None):
    controllers[number] = spawn([BIN, 'controller', '--listen', f'{IP}:{7400 + number}', '--store', store or f'{ROOT}/ctl', *flags], f'ctl{number}')
def hosts_up(*names):
    assert until(lambda: set(names) <= {h['name'] for h in tw('host list') if h['up']}, 30, 0.1), 'hosts are not up'
def start(names, *flags):
    "One controller with the embedded store, and an agent for each of `names`, each in a rack of its own."
    controller(*flags)
    for name in names.split(): agent(name, '--reserve', '8M')
    hosts_up(*names.split())
def start_on_etcd(names, *flags):
    "The same with three controllers on one member of etcd."
    spawn(['etcd', '--data-dir', f'{ROOT}/etcd', '--listen-peer-urls', f'http://{IP}:2380', '--initial-advertise-peer-urls', f'http://{IP}:2380',
           '--initial-cluster', f'default=http://{IP}:2380', '--listen-client-urls', f'http://{IP}:2379', '--advertise-client-urls', f'http://{IP}:2379'], 'etcd')
    ENV['TIDEWATER_CONTROLLER'] = ','.join(f'{IP}:{7400 + n}' for n in range(3))
    for n in range(3): controller(*flags, number=n, store=f'etcd://{IP}:2379')
    for name in names.split(): agent(name, '--reserve', '8M')
    hosts_up(*names.split())
def leader(): return int(tw('status')['leader'].rsplit(':')[-1]) - 7400
def kill(process): process.kill(); process.wait()
def kill_host(name): kill(agents[name]['p'])
def await_down(name): assert until(lambda: not next(h for h in tw('host list') if h['name'] == name)['up'], 20, 0.2)

def run(line, timeout=60, env=None):
    "Runs a command. The result's `returncode` is None if it had not ended after `timeout`."
    try: return sp.run([BIN, *line.split(), '--json'], env=env or ENV, capture_output=True, text=True, timeout=timeout)
    except sp.TimeoutExpired: return sp.CompletedProcess(line, None, '', '')
def disk(name): return tw(f'disk show {name}')
def alerts(): return [(a['kind'], a.get('disk'), a.get('host')) for a in tw('alerts')]
def current(*names, seconds=60):
    def are_current():
        shown = {d['name']: d['standby'] for d in tw('disk list')}
        return all(shown[n] and shown[n]['state'] == 'current' for n in names)
    assert until(are_current, seconds, 0.1), 'a standby is not current'
def write(host, export, value, block=0):
    h = conn(host, export); h.pwrite(bytes([value]) * 4096, block * 4096, nbd.CMD_FLAG_FUA); h.shutdown()
def read(host, export, block=0):
    h = conn(host, export); value = h.pread(4096, block * 4096)[0]; h.shutdown(); return value
def verdict(is_defective, defect, otherwise):
    keep_logs(); print('DEFECT: ' + defect if is_defective else 'ok: ' + otherwise, flush=True); sys.exit(int(bool(is_defective)))

class HttpRelay:
    """Stands before a controller. `on_request(line)` may return 'hold', to keep the request back for as long as it says so,
    or 'lose', to pass it on and then close the connection in place of its answer. A client's close is passed on after `close_delay`."""
    def __init__(self, port=7400):
        self.port, self.on_request, self.close_delay = port, lambda line: None, 0
        self.listener = socket.create_server((IP, 0)); self.address = f'{IP}:{self.listener.getsockname()[1]}'
        threading.Thread(target=self.accept, daemon=True).start()
    def accept(self):
        while True:
            client, _ = self.listener.accept()
            try: server = socket.create_connection((IP, self.port))
            except OSError: client.close(); continue
            for s in client, server: s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            lose = threading.Event()
            for way in (client, server, True), (server, client, False): threading.Thread(target=self.carry, args=(*way, lose), daemon=True).start()
    def carry(self, source, sink, is_request, lose):
        try:
            while data := source.recv(1 << 20):
                if is_request and (line := re.match(rb'[A-Z]+ /\S*', data)):
                    while (what := self.on_request(line[0].decode())) == 'hold': time.sleep(0.002)
                    if what == 'lose': lose.set()
                if not is_request and lose.is_set(): break
                sink.sendall(data)
        except OSError: pass
        if is_request: time.sleep(self.close_delay)
        for s in source, sink:
            try: s.shutdown(socket.SHUT_RDWR)
            except OSError: pass
