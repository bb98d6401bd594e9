"""An evacuation with examples/qemu-vm lets a VM run that its operator had paused.

    control   the VM is not paused, and must run afterwards"""
from rigs.clients_rig import *
sp.check_call('scripts/fetch-guest'); TOOLS, LIB = os.path.abspath('.cache/guest'), 'lib/x86_64-linux-gnu'
begin('ash', 'birch'); tw('disk create db --size 16M --host ash --vm web')
os.mkdir(f'{ROOT}/bin'); os.symlink(BIN, f'{ROOT}/bin/tidewater')
open(f'{ROOT}/bin/on', 'w').write('#!/bin/sh\nexec sh -c "$2"\n'); os.chmod(f'{ROOT}/bin/on', 0o755)
ENV.update(PATH=f'{ROOT}/bin:{ENV["PATH"]}', VM_DIR=ROOT, VM_SSH='on')
open(f'{ROOT}/web.cmd', 'w').write(f'''env LD_LIBRARY_PATH={TOOLS}/usr/{LIB}:{TOOLS}/{LIB} QEMU_MODULE_DIR={TOOLS}/usr/{LIB}/qemu {TOOLS}/usr/bin/qemu-system-x86_64
    -L {TOOLS}/usr/share/qemu -L {TOOLS}/usr/share/seabios -nodefaults -display none -m 16 -object memory-backend-memfd,id=ram,size=16M,share=on -machine memory-backend=ram''')
groups = []
def launch(*command): groups.append(sp.Popen(command, env=ENV, start_new_session=True, stdout=open(f'{ROOT}/exec.log', 'a'), stderr=sp.STDOUT)); return groups[-1]
class Groups:
    def kill(self):
        for it in groups:
            with contextlib.suppress(OSError): os.killpg(it.pid, signal.SIGKILL)
    def wait(self): pass
procs.append(Groups())
def status(process, seconds):
    with contextlib.suppress(sp.TimeoutExpired): return process.wait(seconds)
def qmp(host, command): return sp.run(['examples/qemu-vm', 'qmp', 'web', host, command], env=ENV, capture_output=True, text=True, timeout=20).stdout
assert launch('examples/qemu-vm', 'start', 'web', 'ash', 'db').wait() == 0; time.sleep(1)
if not IS_CONTROL: qmp('ash', 'stop')
assert status(launch(BIN, 'evacuate', '--host', 'ash', '--exec', 'examples/qemu-vm migrate'), 60) == 0, log('exec')
state = qmp('birch', 'query-status').strip()
verdict(('"status": "running"' in state) != IS_CONTROL, state, state)
