"""A VM on vhost-user is paused, and is started a second time on the same host by mistake. The agent restarts, and the second QEMU comes first. It must not write.
Once the operator has ended it, the first VM's memory is saved and restored, and it is resumed. It must go on from where it was, and never write an older number than the disk has had.
The story holds the first QEMU for a moment, so that it comes second.

    control   the first VM is resumed without being saved"""
from rigs.clients_rig import *
import json, socket
sp.check_call('scripts/fetch-guest'); TOOLS, LIB = os.path.abspath('.cache/guest'), 'lib/x86_64-linux-gnu'
# The guest reads sector 8 once. At each tick of its timer it then raises the number in its copy, and writes that back. It stops at the first error.
CODE, PACKET = bytes.fromhex('31c0 8ed8 be307c b442 b280 cd13 66ff06007e be307c b80043 b280 cd13 72fe fbf4 ebeb'), bytes.fromhex('1000 0100 007e 0000 08')
begin('ash'); tw('disk create db --size 16M --host ash')
h = conn('ash', 'follow/db'); h.pwrite((CODE.ljust(48, b'\0') + PACKET).ljust(510, b'\0') + b'\x55\xaa', 0); h.flush(); h.shutdown()
SOCKET = socket_of('ash')
def qemu(name, *flags): return spawn([*f'''env LD_LIBRARY_PATH={TOOLS}/usr/{LIB}:{TOOLS}/{LIB} QEMU_MODULE_DIR={TOOLS}/usr/{LIB}/qemu {TOOLS}/usr/bin/qemu-system-x86_64
    -L {TOOLS}/usr/share/qemu -L {TOOLS}/usr/share/seabios -nodefaults -display none -m 16 -object memory-backend-memfd,id=ram,size=16M,share=on -machine memory-backend=ram
    -chardev socket,id=db,path={SOCKET},reconnect=1 -device vhost-user-blk-pci,chardev=db -qmp unix:{ROOT}/{name}.qmp,server=on,wait=off'''.split(), *flags], name)
def monitor(name, command, **arguments):
    with socket.socket(socket.AF_UNIX) as s:
        s.settimeout(30); assert until(lambda: s.connect_ex(f'{ROOT}/{name}.qmp') == 0, 30)
        s.sendall(b'{"execute": "qmp_capabilities"}' + json.dumps({'execute': command, 'arguments': arguments, 'id': 1}).encode())
        return next(answer['return'] for answer in map(json.loads, s.makefile()) if 'id' in answer)
def number(): return int.from_bytes(conn('ash', 'follow/db').pread(512, 4096)[:4], 'little')
first, name = qemu('first'), 'first'; assert until(lambda: number() > 5, 30), 'the guest does not write'
monitor('first', 'stop'); paused = number(); second = qemu('second'); time.sleep(2)
first.send_signal(signal.SIGSTOP); kill('ash'); start_agent('ash'); hosts_up('ash')
if second.poll() is not None: second = qemu('second')
if until(lambda: number() > paused + 1, 15): verdict(True, 'a second QEMU writes beside a paused one', '')
first.send_signal(signal.SIGCONT); time.sleep(2); second.kill(); second.wait(); time.sleep(2); flushed = number()
if 'control' not in sys.argv:
    monitor('first', 'migrate', uri=f'exec:cat > {ROOT}/memory'); assert until(lambda: monitor('first', 'query-migrate')['status'] == 'completed', 30)
    first.kill(); first.wait(); assert until(lambda: 'ended_run' in show()['holder'], 10); saved_run = show()['holder']['ended_run']
    assert until(lambda: tw(f'disk attach db --host ash --resume {saved_run}'), 10, 0.2)
    name = 'restored'; qemu(name, '-incoming', f'exec:cat {ROOT}/memory')
    assert until(lambda: monitor(name, 'query-status')['status'] == 'paused', 30); tw('disk handover db --to ash')
monitor(name, 'cont'); seen, end = [], time.time() + 3
while time.time() < end: seen.append(number()); time.sleep(0.05)
state = f'the disk had the number {flushed} when the second QEMU ended. It then goes from {min(seen)} to {seen[-1]}. Alerts: {alerts()}'
verdict(min(seen) < flushed or seen[-1] == flushed and not IS_CONTROL, state, state)
