"""examples/qemu-vm reaches no controller for the handover of a migrated VM on birch. The operator resumes the VM on its old host, where it runs on. A
migration to cedar then fails in the same way. The next attempt goes to birch again. It takes the first copy for current because the source is
stopped by a migration, resumes that copy, whose memory is older than the disk, and ends the source.

    control   there is no attempt with cedar"""
from rigs.clients_rig import *
sp.check_call('scripts/fetch-guest'); TOOLS, LIB = os.path.abspath('.cache/guest'), 'lib/x86_64-linux-gnu'
begin('ash', 'birch', 'cedar'); tw('disk create db --size 16M --host ash --vm web')
os.mkdir(f'{ROOT}/bin')
open(f'{ROOT}/bin/tidewater', 'w').write(f'#!/bin/sh\n[ "$BREAK $2" != "1 handover" ] || exit 3\nexec {BIN} "$@"\n'); os.chmod(f'{ROOT}/bin/tidewater', 0o755)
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
def migrate(target, *prefix):
    return status(launch('env', *prefix, 'TIDEWATER_VM=web', 'TIDEWATER_DISKS=db', 'TIDEWATER_FROM=ash', f'TIDEWATER_TO={target}', 'examples/qemu-vm', 'migrate'), 60)
assert migrate('birch', 'BREAK=1') == 1 and 'paused' in qmp('birch', 'query-status'), log('exec')
qmp('ash', 'cont'); assert '"status": "running"' in qmp('ash', 'query-status'); time.sleep(1)
if not IS_CONTROL: assert migrate('cedar', 'BREAK=1') == 1 and 'paused' in qmp('cedar', 'query-status'), log('exec')
state = f"the last attempt has the exit status {migrate('birch')}, and the outdated copy on birch says {qmp('birch', 'query-status').strip()}"
verdict('"status": "running"' in state, state, state)
