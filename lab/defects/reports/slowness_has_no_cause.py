#!/usr/bin/python3 -B
"""One thing slows a guest or a move, and the argument says which: `guest CAUSE` or `move KIND`, by their names in the API. With `vhost` the guest uses vhost-user, and with `written` a moving disk has a guest.
Right: `disk stats` and `top`, or `move show` and `evacuation show`, name it for five looks in a row, and a guest's latency is the one that the guest has measured.
The slow drives need gcc and /dev/fuse, and the paths need /dev/net/tun."""
from rigs.cluster import *

os.environ['DRIVE_INSIDE'] = '1'
import fcntl
import queue
import random
import threading

from rigs.drive import Drive

subject, fault = sys.argv[1:3]
expected, latencies = {'cut': 'path', 'loss': 'path', 'distance': 'path', 'busy_destination': 'processor'}.get(fault, fault), []
path = {'delay': 0, 'loss': 0}
def forever(step):
    def repeat():
        try:
            while True: step()
        except nbd.Error: pass
    threading.Thread(target=repeat, daemon=True).start()
def timed(request, *arguments): began = time.monotonic(); request(*arguments); latencies.append((began, time.monotonic() - began))
def write(size, flush=False):
    if 'vhost' in sys.argv:
        hypervisor = Guest(tw('disk attach db --host ash')['socket'])
        return lambda: timed(hypervisor.request, 0, 4096)
    guest = nbd.NBD(); guest.connect_uri('nbd://127.0.0.1:7601/follow/db')
    def step():
        timed(guest.pwrite, os.urandom(size), random.randrange(16 * MIB // size) * size)
        if flush: timed(guest.flush)
    return step
def wire():
    "Makes 10.8.0.2 lead back to this machine's 10.8.0.1, over a path whose delay and loss can be set."
    device, packets = os.open('/dev/net/tun', os.O_RDWR), queue.SimpleQueue()
    fcntl.ioctl(device, 0x400454ca, struct.pack('16sH', b'wire', 0x1001)); sh('ip address add 10.8.0.1/24 dev wire && ip link set wire mtu 9000 txqueuelen 9000 up')
    def take():
        packet = os.read(device, 9000)
        if random.random() >= path['loss']: packets.put((time.monotonic() + path['delay'], packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
    def deliver(): due, packet = packets.get(); time.sleep(max(0, due - time.monotonic())); os.write(device, packet)
    forever(take); forever(deliver)
def starve(process):
    cpu = random.choice(sorted(os.sched_getaffinity(0)))
    for _ in range(2): spawn(f'taskset -c {cpu} sh -c "while :; do :; done"')
    sh(f'taskset -apc {cpu} {process.pid}; renice -n 19 -p $(ls /proc/{process.pid}/task)', False)
def steadily(look):
    looks = []
    def again(): time.sleep(0.5); looks.append(look()); return looks[-5:] == [{expected}] * 5
    return until(again, 40), looks[-5:]

if slow := {'drive': 'ash', 'source_drive': 'ash', 'standby': 'birch', 'destination_drive': 'birch'}.get(fault):
    drive = Drive(slow, '1G'); atexit.register(stop_all); atexit.register(drive.__setitem__, 'delay_micros', 0); os.symlink(drive.dir, f'{ROOT}/{slow}')
ash = agent('ash', '--uplink 4MB' * (fault in ('uplink', 'turn', 'guest_writes')), None if slow == 'ash' else '900M')
if expected == 'path': wire(); agent('birch', '--advertise 10.8.0.2:7502', '900M', ip='10.8.0.1')
else: birch = agent('birch', size=None if slow == 'birch' else '900M')
start(); create('db', 'ash', 16 if subject == 'guest' or fault == 'guest_writes' or 'written' in sys.argv else 512 if expected == 'processor' or fault in ('distance', 'loss') else 128)
if fault == 'rack_cap': tw('rack set rash --uplink 4MB')

if subject == 'guest':
    step = write(MIB // 4 if fault in ('move', 'uplink', 'rack_cap') else 4096, flush=bool(slow))
    if fault in ('standby', 'rack_cap'): protect('db', 'birch')
    if fault in ('path', 'cut', 'uplink', 'owner'): tw('move start db --to birch --wait'); step()
    if slow: drive['delay_micros'] = 5000
    if fault == 'path': path['delay'] = 0.127 / 2
    if fault == 'cut': path['loss'] = 1
    if fault == 'owner': birch.send_signal(signal.SIGSTOP)
    if fault == 'limit': tw('disk limit db --iops 50')
    if fault == 'move': move = tw('move start db --to birch --limit 4MB --hold')['id']
    forever(step)
    # A first pass does not slow its guest.
    if fault == 'move': await_('the end of the first pass', lambda: tw(f'move show {move}')['state'] in ('mirroring', 'ready'))
    began = time.monotonic(); time.sleep(5)
    def loads(): return tw('top')['disks'] + ([] if fault == 'owner' else [tw('disk stats db')['recent']])
    is_named, looks = steadily(lambda: {next((cause for cause, share in load['causes'].items() if share > 0.7), None) for load in loads()})
    shown, now = loads()[0]['mean_seconds'], time.monotonic()
    recent = [taken for at, taken in latencies if now - 5.5 < at < now - 1.5] or [now - began - 2.5]
    own = sum(recent) / len(recent)
    print(run('top').stdout, run('disk stats db').stdout, sep='\n')
    verdict(not is_named or not own / 2 < shown < own * 2, f'the guest waits {own:.4f} s for {expected}, which is shown as {shown:.4f} s for {looks}', f'{expected}, {shown:.4f} s against {own:.4f} s')

if fault == 'destination_drive': drive['delay_micros'] = 30000
if fault == 'source_drive':
    sh(f'dd if={image("db")} iflag=nocache count=0'); atexit.register(drive.server.send_signal, signal.SIGCONT)
    stutter = spawn(f'sh -c "while kill -STOP {drive.server.pid}; do sleep 0.4; kill -CONT {drive.server.pid}; sleep 0.0001; done"')
    atexit.register(lambda: (stutter.kill(), stutter.wait()))
if fault == 'path': sh('tc qdisc add dev wire root tbf rate 40mbit burst 64k latency 20ms')
path.update({'loss': {'delay': 0.003, 'loss': 0.1}, 'distance': {'delay': 0.15}}.get(fault, {}))
if expected == 'processor': starve(ash if fault == 'processor' else birch)
if fault == 'guest_writes': forever(write(MIB // 4))
if 'written' in sys.argv: step = write(4096); forever(lambda: (step(), time.sleep(0.005)))
if fault == 'turn': create('first', 'ash', 100); tw('move start first --to birch')
evacuation = None
if fault in ('limit', 'turn'): tw('move start db --to birch' + ' --limit 4MB' * (fault == 'limit'))
else: evacuation = tw('evacuate --host ash')['id']
move = await_('the move', lambda: show('db')['moving'])
def kinds():
    found = [tw(f'move show {move}').get('limited_by')] + ((tw(f'evacuation show {evacuation}').get('limited_by') or [None])[:1] if evacuation else [])
    if 'verbose' in sys.argv: print(run(f'move show {move}').said)
    return {it and it['kind'] for it in found}
is_named, looks = steadily(kinds)
print(run('top').stdout, run(f'evacuation show {evacuation}' if evacuation else f'move show {move}').stdout, sep='\n')
verdict(not is_named, f'a move that {expected} limits is shown as {looks}', expected)
