"""A VM runs on vhost-user, and is started a second time on the same host by mistake, again whenever that QEMU has ended. The agent
restarts, and both QEMUs connect again. If the second could boot and write, the first guest would later overwrite that from a cache that is out of
date. The first must carry on all the same. The story holds it for a moment, so that the second comes first.

    race      nothing holds the first QEMU, and the agent restarts up to eight times
    control   the agent does not restart"""
from rigs.clients_rig import *
sp.check_call('scripts/fetch-guest'); TOOLS, LIB = os.path.abspath('.cache/guest'), 'lib/x86_64-linux-gnu'
# The guest reads sector 8 once. At each tick of its timer it then raises the number in its copy, and writes that back. It stops at the first error.
CODE, PACKET = bytes.fromhex('31c0 8ed8 be307c b442 b280 cd13 66ff06007e be307c b80043 b280 cd13 72fe fbf4 ebeb'), bytes.fromhex('1000 0100 007e 0000 08')
begin('ash'); tw('disk create db --size 16M --host ash')
h = conn('ash', 'follow/db'); h.pwrite((CODE.ljust(48, b'\0') + PACKET).ljust(510, b'\0') + b'\x55\xaa', 0); h.flush(); h.shutdown()
SOCKET = socket_of('ash')
def qemu(name): return spawn(f'''env LD_LIBRARY_PATH={TOOLS}/usr/{LIB}:{TOOLS}/{LIB} QEMU_MODULE_DIR={TOOLS}/usr/{LIB}/qemu {TOOLS}/usr/bin/qemu-system-x86_64
    -L {TOOLS}/usr/share/qemu -L {TOOLS}/usr/share/seabios -nodefaults -display none -m 16 -object memory-backend-memfd,id=ram,size=16M,share=on -machine memory-backend=ram
    -chardev socket,id=db,path={SOCKET},reconnect=1 -device vhost-user-blk-pci,chardev=db'''.split(), name)
def number(): return int.from_bytes(conn('ash', 'follow/db').pread(512, 4096)[:4], 'little')
first = qemu('first'); assert until(lambda: number() > 5, 30), 'the guest does not write'
for _ in range(8 if 'race' in sys.argv else 1):
    second = qemu('second'); time.sleep(2)
    if not IS_CONTROL:
        if 'race' not in sys.argv: first.send_signal(signal.SIGSTOP)
        kill('ash'); start_agent('ash'); hosts_up('ash')
        if second.poll() is not None: second = qemu('second')
        time.sleep(3); first.send_signal(signal.SIGCONT)
    time.sleep(5); flushed = number(); second.kill(); second.wait()
    seen, end = [], time.time() + 3
    while time.time() < end: seen.append(number()); time.sleep(0.05)
    print(flushed, min(seen), seen[-1], flush=True)
    if min(seen) < flushed or seen[-1] == flushed: break
state = f'the disk had the number {flushed} when the second QEMU ended. It then goes from {min(seen)} to {seen[-1]}. Alerts: {alerts()}'
verdict(min(seen) < flushed or seen[-1] == flushed, state, state)
