"""examples/qemu-vm runs a VM on the disk `root`. The operator makes a second disk `data` with the VM's label, for its next boot. An evacuation
migrates the VM. The script plugs both disks into the new QEMU in the order of their names, so `data` sits where the guest has `root`. The
agent refuses that guest, whose disk gives only errors from then on. The evacuation exits 0.

    control   the second disk is called `store`, which comes after `root`"""
from rigs.clients_rig import *
sp.check_call('scripts/fetch-guest'); TOOLS, LIB = os.path.abspath('.cache/guest'), 'lib/x86_64-linux-gnu'
OTHER_DISK = 'store' if IS_CONTROL else 'data'
def fill(disk, data): h = conn('ash', f'follow/{disk}'); h.pwrite(data, 0); h.flush(); h.shutdown()
def counter(disk): return int.from_bytes(conn('ash', f'follow/{disk}').pread(512, 4096)[:4], 'little')
# The guest writes a rising number to sector 8 of its boot disk, at each tick of its timer. It stops at the first error.
CODE, PACKET = bytes.fromhex('31c0 8ed8 66ff06007e be207c b80043 b280 cd13 72fe fbf4 ebeb'), bytes.fromhex('1000 0100 007e 0000 08')
begin('ash', 'birch'); tw('disk create root --size 16M --host ash --vm web'); fill('root', (CODE.ljust(32, b'\0') + PACKET).ljust(510, b'\0') + b'\x55\xaa')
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
assert launch('examples/qemu-vm', 'start', 'web', 'ash', 'root').wait() == 0; assert until(lambda: counter('root') > 5, 30), 'the guest does not write'
tw(f'disk create {OTHER_DISK} --size 64M --vm web'); fill(OTHER_DISK, b'\xff' * 8192)
status = launch(BIN, 'evacuate', '--host', 'ash', '--exec', 'examples/qemu-vm migrate').wait(60)
before = counter('root'); time.sleep(3); after, other = counter('root'), counter(OTHER_DISK)
state = f'the evacuation exits {status}. In 3 s the number on root goes from {before} to {after}, and {OTHER_DISK} has {other:#x} in place of 0xffffffff. Alerts: {alerts()}'
verdict(other != 0xffffffff or after == before, state, state)
