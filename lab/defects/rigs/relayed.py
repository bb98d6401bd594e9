"""What the scripts in this folder add to rig.py. They exit 1 while the defect is there, 0 once it is gone, and 2 if the set-up failed."""
import os, sys, traceback
from rigs.rig import *
from rigs.relay import Relay
def _failed(*error):
    traceback.print_exception(*error); print('SETUP FAILED'); sys.stdout.flush(); clean(); os._exit(2)
sys.excepthook = _failed
controller = {}
def start_controller(store='ctl'): controller['p'] = spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/{store}'], 'ctl')
def stop_controller(): controller['p'].kill(); controller['p'].wait()
def hosts_up(*names): assert until(lambda: set(names) <= {h['name'] for h in tw('host list') if h['up']}, 30), 'hosts are not up'
def begin(*names):
    start_controller()
    for name in names: agent(name)
    hosts_up(*names)
def kill(name): agents[name]['p'].kill(); agents[name]['p'].wait()
def run(line, timeout=90): return sp.run([BIN, *line.split(), '--json'], env=ENV, capture_output=True, text=True, timeout=timeout)
def alerts(): return sorted({a['kind'] for a in tw('alerts')})
def finish(h, cookie, wait):
    "True if the request succeeded, False if it failed, and None if it is still waiting."
    end = time.time() + wait
    try:
        while time.time() < end:
            if h.aio_command_completed(cookie): return True
            h.poll(50)
    except nbd.Error: return False
def send(h, value, block=0): return h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([value]) * 4096), block * 4096, flags=nbd.CMD_FLAG_FUA)
def verdict(is_defective, defect, otherwise):
    print('DEFECT: ' + defect if is_defective else 'ok: ' + otherwise); sys.exit(int(bool(is_defective)))
