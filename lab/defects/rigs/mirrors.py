"""What the scripts in this folder share, on top of rig.py."""
import os, sys, traceback
sys.dont_write_bytecode = True
from rigs.rig import *
from rigs import rig
MIB = 1 << 20
def _failed(*error):
    traceback.print_exception(*error); print('SETUP FAILED'); sys.stdout.flush(); atexit._run_exitfuncs(); os._exit(2)
sys.excepthook = _failed
def run(line, timeout=100):
    "Returns the exit code, the JSON value if there is one, and stderr."
    r = sp.run([BIN, *line.split(), '--json'], env=ENV, capture_output=True, text=True, timeout=timeout)
    try: value = json.loads(r.stdout)
    except ValueError: value = None
    return r.returncode, None if isinstance(value, dict) and list(value) == ['error'] else value, r.stderr.strip()
def fill(host, disk, size, period=None):
    "Writes random bytes over the whole disk, which repeat after any `period`, flushes them, and returns them."
    h, data = conn(host, disk), bytearray(os.urandom(period or size) * (size // (period or size)))
    for at in range(0, size, MIB): h.pwrite(bytes(data[at:at + MIB]), at)
    h.flush(); h.shutdown(); return data
def read_all(host, export):
    h = conn(host, export); size = h.get_size()
    data = b''.join(h.pread(min(MIB, size - at), at) for at in range(0, size, MIB)); h.shutdown(); return data
def wrong_blocks(one, other): return [at // 4096 for at in range(0, len(one), 4096) if one[at:at + 4096] != other[at:at + 4096]]
def path_of(disk, host): return [c['path'] for c in tw(f'disk show {disk}')['copies'] if c['host'] == host][0]
def damage(path, offset, length):
    "Changes bytes of a file behind its agent, as a failing drive would."
    with open(path, 'r+b') as f: f.seek(offset); f.write(os.urandom(length)); f.flush(); os.fsync(f.fileno())
def alerts(): return sorted({a['kind'] for a in tw('alerts')})
def kill(host): agents[host]['p'].kill(); agents[host]['p'].wait()
def stop(host): agents[host]['p'].terminate(); agents[host]['p'].wait(20)
def verdict(is_defective, defect, otherwise):
    print('DEFECT: ' + defect if is_defective else 'ok: ' + otherwise); sys.exit(int(bool(is_defective)))
def guest(host, export, options, seconds):
    "Starts fio as one process and with no log, because its nbd engine logs errors without end once the agent has gone."
    p = sp.Popen(['fio', '--name=g', '--thread', '--ioengine=nbd', f'--uri={uri(host, export)}', '--time_based', f'--runtime={seconds}',
                  '--norandommap', *options.split()], stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    procs.append(p); return p
del fio
