#!/usr/bin/python3 -B
"""Three hosts are evacuated to four others, which takes about a minute. After ten seconds one destination becomes slow. With `link` it has a tenth of its link, and with `proxy`
a proxy before it passes on a tenth, which no counter of TCP shows. With `drive` it does 10 writes a second, and with `paused` its agent runs for only 2 ms in each 500.
With `control` nothing happens, and with `never` the controller is told not to avoid anything.
Right: the evacuation takes at most 1.25 times as long as without a fault, when it takes 1.06 times what its sources' links need."""
from rigs.cluster import *

os.environ['DRIVE_INSIDE'] = '1'
import contextlib
import threading

from rigs.drive import Drive

if 'never' in sys.argv: ENV['TIDEWATER_AVOID_SLOW_AFTER'] = 'never'
sources, others, DISKS, DISK_MIB, LINK = ['a1', 'a2', 'a3'], ['b1', 'b2', 'b3', 'b4'], 4, 36, 2.5e6
drives = {name: Drive(name, '600M') for name in others if 'drive' in sys.argv}; atexit.register(stop_all)
for name, drive in drives.items(): atexit.register(drive.__setitem__, 'delay_micros', 0); os.symlink(drive.dir, f'{ROOT}/{name}')
enter = network(sources + others)
victim, turn, agents = None, threading.Lock(), {}
def apart(work, *arguments): threading.Thread(target=work, args=arguments, daemon=True).start()
def pump(source, sink, host):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            if host == victim:
                with turn: time.sleep(len(data) / LINK * 10)
            sink.sendall(data)
    with contextlib.suppress(OSError): sink.shutdown(socket.SHUT_RDWR)
def proxy(listener, host, number):
    while near := listener.accept()[0]:
        try: far = socket.create_connection((f'10.9.0.{number}', 7500 + number))
        except OSError: continue
        for end in near, far: end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        apart(pump, near, far, host); apart(pump, far, near, '')
for number, name in enumerate(enter, 1):
    is_proxied = 'proxy' in sys.argv
    if is_proxied: apart(proxy, socket.create_server(('10.9.0.100', 8000 + number)), name, number)
    agents[name] = agent(name, '--uplink 20Mbit --reserve 16M' + f' --advertise 10.9.0.100:{8000 + number}' * is_proxied, ip=f'10.9.0.{number}', prefix=enter[name])
start()
for name in sources:
    for number in range(DISKS): create(f'{name}-{number}', name, DISK_MIB)
began, order = time.monotonic(), spawn(f'{BIN} evacuate --wait --host ' + ' --host '.join(sources)); time.sleep(10)
victim = max((it for it in tw('move list') if it['state'] == 'copying'), key=lambda it: it['bytes_remaining'])['to']
if 'link' in sys.argv: sh(f'tc qdisc add dev {victim} root tbf rate 2mbit burst 32k latency 20ms')
if drives: drives[victim]['delay_micros'] = 100000
while order.poll() is None and time.monotonic() < began + 300:
    if 'paused' in sys.argv: agents[victim].send_signal(signal.SIGSTOP)
    time.sleep(0.5); agents[victim].send_signal(signal.SIGCONT); time.sleep(0.002)
seconds, needed = time.monotonic() - began, DISKS * DISK_MIB * MIB / LINK
said = f'the evacuation took {seconds:.0f} s, which is {seconds / needed:.2f} times what the links need, and {victim} got {len(tw(f"disk list --host {victim}"))} disks'
verdict(order.poll() != 0 or seconds > 1.25 * 1.06 * needed, said, said)
