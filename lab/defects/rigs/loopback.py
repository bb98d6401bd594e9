"""What the stories in this folder add to rig.py: a controller that can be restarted or restored, agents that reach it through a
relay, and requests with a deadline."""
import contextlib, os, socket, sys, traceback
from rigs.rig import *
from rigs.relay import Relay
def _failed(*error):
    traceback.print_exception(*error); print('SETUP FAILED'); sys.stdout.flush(); clean(); os._exit(2)
sys.excepthook = _failed
if os.environ.get('RIG_LOGS'): atexit.register(lambda: sp.run(f'mkdir -p $RIG_LOGS; cp {ROOT}/*.log $RIG_LOGS', shell=True))
OLD, NEW, OTHER = 1, 2, 3
class Link(Relay):
    def __init__(self, *target): self.sockets = []; super().__init__(*target)
    def carry(self, number, source, sink, is_towards_server): self.sockets.append(source); super().carry(number, source, sink, is_towards_server)
def lose_what_is_held(link):
    "Ends a cut by breaking its connections, as the death of the controller's machine would."
    for s in link.sockets:
        with contextlib.suppress(OSError): s.shutdown(socket.SHUT_RDWR)
    link.sockets = []; link.holds = lambda number, is_towards_server, data, known=link.count: number < known
relays, _flags, _controller = {}, {}, dict(stores=0, flags=[])
def start_controller(*flags):
    _controller['flags'] = list(flags) or _controller['flags']
    _controller['p'] = spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/store{_controller["stores"]}', *_controller['flags']], 'ctl')
def controller_process(): return _controller['p']
def stop_controller(): _controller['p'].kill(); _controller['p'].wait()
def back_up(name='registry'):
    run(f'registry backup {ROOT}/{name}.json').check_returncode(); return f'{ROOT}/{name}.json'
def restore(backup=None):
    "The procedure of docs/registry.md, up to the start of the controller. With no backup, the store is empty."
    stop_controller(); _controller['stores'] += 1
    if backup: run(f'registry restore {backup} --store {ROOT}/store{_controller["stores"]}').check_returncode()
def start_agent(name, *flags):
    if name not in relays: relays[name] = Link(IP, 7400)
    _flags[name] = flags or _flags.get(name, ()); agent(name, '--controller', relays[name].address, *_flags[name])
def kill(name): agents[name]['p'].kill(); agents[name]['p'].wait()
def hosts_up(*names): assert until(lambda: set(names) <= {h['name'] for h in tw('host list') if h['up']}, 30), 'hosts are not up'
def begin(*names, flags=()):
    start_controller(*flags)
    for name in names: start_agent(name)
    hosts_up(*names)
def run(line, timeout=90): return sp.run([BIN, *line.split(), '--json'], env=ENV, capture_output=True, text=True, timeout=timeout)
def show(disk='db'): return tw(f'disk show {disk}')
def alerts(): return sorted({a['kind'] for a in tw('alerts')})
def copies(disk='db'): return [(c['host'], c['role'], c['epoch']) for c in show(disk)['copies']]
def protect(disk, host, mode=''):
    tw(f'standby add {disk} --to {host} {mode}'); current(disk); time.sleep(0.5)
def connect(host, export):
    "None if the export is refused."
    try:
        h = nbd.NBD(); h.set_strict_mode(0); h.aio_connect_uri(uri(host, export)); end = time.time() + 5
        while h.aio_is_connecting() and time.time() < end: h.poll(50)
        return h if h.aio_is_ready() else None
    except nbd.Error: return None
def attach(host, flag='', disk='db'): return tw(f'disk attach {disk} --host {host} {flag}')['nbd_export']
def finish(h, cookie, wait):
    end = time.time() + wait
    while time.time() < end:
        if h.aio_command_completed(cookie): return True
        h.poll(50)
    return False
def writes(h, value, block=0, wait=4):
    "Whether a write with FUA was acknowledged."
    try: return h is not None and finish(h, h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([value]) * 4096), block * 4096, flags=nbd.CMD_FLAG_FUA), wait)
    except nbd.Error: return False
def reads(h, block=0, wait=4):
    "The first byte of the block, or None."
    try:
        buffer = nbd.Buffer(4096)
        return buffer.to_bytearray()[0] if h is not None and finish(h, h.aio_pread(buffer, block * 4096), wait) else None
    except nbd.Error: return None
def verdict(is_defective, defect, otherwise):
    print('DEFECT: ' + defect if is_defective else 'ok: ' + otherwise); sys.exit(int(bool(is_defective)))
