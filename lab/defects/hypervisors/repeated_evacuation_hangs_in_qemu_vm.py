"""`evacuate --exec 'qemu-vm migrate'` is interrupted after examples/qemu-vm has moved the VM, and before its disk has been handed over. The
operator runs the same evacuation again. It must end, and leave the VM running.

    control   the first evacuation is not interrupted"""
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
def answers(host): return status(launch('examples/qemu-vm', 'qmp', 'web', host, 'query-status'), 5) == 0
assert launch('examples/qemu-vm', 'start', 'web', 'ash', 'db').wait() == 0; time.sleep(1)
evacuate = lambda then='': launch(BIN, 'evacuate', '--host', 'ash', '--exec', 'examples/qemu-vm migrate' + then)
assert status(evacuate('' if IS_CONTROL else ' && kill -INT $PPID && sleep 1'), 40) is not None and answers('birch'), log('exec')
again = status(evacuate(), 40); print(log('exec')[-1200:])
state = f'the second evacuation has the exit status {again}, the owner is {show()["owner"]}, and the monitor on birch answers: {answers("birch")}'
verdict(again is None or not answers('birch'), state, state)
