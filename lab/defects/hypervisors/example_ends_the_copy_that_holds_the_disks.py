"""examples/qemu-vm has handed a migrated VM's disks over, and loses its ssh just before it resumes the VM. So the VM is paused on both hosts. The
operator resumes it on its old host, where it is fenced. The next evacuation ends the only copy that can use the disks, and says that the VM stays.

    control   the operator leaves the old copy alone"""
from pathlib import Path

from rigs.clients_rig import *

sp.check_call('scripts/fetch-guest'); TOOLS, LIB = os.path.abspath('.cache/guest'), 'lib/x86_64-linux-gnu'
begin('ash', 'birch'); tw('disk create db --size 16M --host ash --vm web')
os.mkdir(f'{ROOT}/bin'); os.symlink(BIN, f'{ROOT}/bin/tidewater')
Path(f'{ROOT}/bin/on').write_text('#!/bin/sh\ncase "$BREAK $2" in 1*\\"cont\\"*) exit 255; esac\nexec sh -c "$2"\n'); os.chmod(f'{ROOT}/bin/on', 0o755)
ENV.update(PATH=f'{ROOT}/bin:{ENV["PATH"]}', VM_DIR=ROOT, VM_SSH='on')
Path(f'{ROOT}/web.cmd').write_text(f'''env LD_LIBRARY_PATH={TOOLS}/usr/{LIB}:{TOOLS}/{LIB} QEMU_MODULE_DIR={TOOLS}/usr/{LIB}/qemu {TOOLS}/usr/bin/qemu-system-x86_64
    -L {TOOLS}/usr/share/qemu -L {TOOLS}/usr/share/seabios -nodefaults -display none -m 16 -object memory-backend-memfd,id=ram,size=16M,share=on -machine memory-backend=ram''')
groups = []
def launch(*command):
    with open(f'{ROOT}/exec.log', 'a') as output: groups.append(sp.Popen(command, env=ENV, start_new_session=True, stdout=output, stderr=sp.STDOUT))
    return groups[-1]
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
evacuate = lambda *prefix: status(launch(*prefix, BIN, 'evacuate', '--host', 'ash', '--exec', 'examples/qemu-vm migrate'), 60)
assert evacuate('env', 'BREAK=1') == 1 and 'paused' in qmp('birch', 'query-status'), log('exec')
if not IS_CONTROL: qmp('ash', 'cont')
state = f"the second evacuation has the exit status {evacuate()}, and the copy on birch says {qmp('birch', 'query-status').strip() or 'nothing'}"
holder = tw('disk show db').get('holder') or {}; print(log('exec')[-400:])
verdict('"status"' not in state or holder.get('host') != 'birch', state, state)
