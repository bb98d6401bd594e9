#!/usr/bin/python3 -B
"""Ash has a disk with a guest. Birch becomes slow while a copy is on it or going to it, and cedar is well.
The first argument is the fault: `drive` (100 writes a second, or 6 with `crawling`), `loss` (5% of the packets that birch sends or gets) or `link` (a tenth of birch's --uplink).
The second is the copy's purpose: `move` or `vm` (neither names a host), `evacuation`, `rollout` or `standby`. With `leader` the controller is restarted too.
Right: an alert names birch, the copy ends up on cedar, and the alert ends once birch is well. It needs gcc and /dev/fuse."""
from rigs.cluster import *

os.environ['DRIVE_INSIDE'] = '1'
import random
import threading

from rigs.drive import Drive

fault, purpose = sys.argv[1:3]
drive = Drive('birch', '1G'); atexit.register(stop_all); atexit.register(drive.__setitem__, 'delay_micros', 0); os.symlink(drive.dir, f'{ROOT}/birch')
enter = network(['ash', 'birch', 'cedar'])
for number, name in enumerate(enter, 1):
    agent(name, f'--nbd-socket {ROOT}/{name}.sock --uplink 40Mbit', None if name == 'birch' else '500M', ip=f'10.9.0.{number}', prefix=enter[name])
start(); tw('disk create db --host ash --size 96M --vm web')
guest = nbd.NBD(); guest.connect_uri(f'nbd+unix:///follow/db?socket={ROOT}/ash.sock')
content, is_over = bytearray(os.urandom(96 * MIB)), threading.Event()
for at in range(0, len(content), MIB): guest.pwrite(content[at:at + MIB], at)
def work():
    while not is_over.wait(1 / 200):
        at = random.randrange(96 * 256) * 4096; content[at:at + 4096] = os.urandom(4096); guest.pwrite(content[at:at + 4096], at); guest.flush()
writer = threading.Thread(target=work, daemon=True); writer.start()
def set_fault(is_on):
    if fault == 'drive': drive['delay_micros'] = (160000 if 'crawling' in sys.argv else 10000) * is_on
    elif fault == 'link': sh('tc qdisc add dev birch root tbf rate 4mbit burst 32k latency 20ms' if is_on else 'tc qdisc del dev birch root')
    elif is_on: sh('nft "add table bridge f; add chain bridge f f { type filter hook forward priority 0; }; ' + ''.join(f'add rule bridge f f {way} birch numgen random mod 20 0 drop;' for way in ('iifname', 'oifname')) + '"')
    else: sh('nft delete table bridge f')
def alerts(): return [it for it in tw('alerts') if it['kind'] in ('drive_slow', 'path_slow')]
tw('host cordon cedar')
if purpose == 'standby': protect('db', 'birch')
else:
    order = {'move': 'move start db', 'vm': 'vm move web', 'evacuation': 'evacuate --host ash', 'rollout': 'rollout start --no-reboot --host ash --max-out 1'}[purpose]
    spawn(f'{BIN} {order}'); await_('the move', lambda: any(it['bytes_sent'] for it in tw('move list')))
tw('host uncordon cedar'); set_fault(True); began = time.monotonic()
named = until(lambda: [it for it in alerts() if it['host'] == 'birch' and (it['kind'] == 'drive_slow') == (fault == 'drive')], 60); noticed = time.monotonic() - began
if not named: verdict(True, f'no alert names birch after 60 s: {tw("alerts")}')
if 'leader' in sys.argv:
    controller = next(it for it in started if '--store' in it.args); controller.kill(); controller.wait(); start()
    if not until(alerts, 2): verdict(True, 'a new leader has forgotten that birch is slow')
if not until(lambda: any(copy['host'] == 'cedar' for copy in show('db')['copies']), 90): verdict(True, f'no copy goes to cedar: {tw("alerts")}')
turned = time.monotonic() - began
def place(): return show('db')['standby']['host'] if purpose == 'standby' else show('db')['owner']
if not until(lambda: place() == 'cedar', 120): verdict(True, f'the copy is on {place()}: {tw("alerts")}')
set_fault(False); healed = time.monotonic(); has_ended = until(lambda: not alerts(), 90); healed = time.monotonic() - healed
is_over.set(); writer.join()
if any(guest.pread(MIB, at) != content[at:at + MIB] for at in range(0, len(content), MIB)): verdict(True, 'the disk differs from what its guest wrote')
verdict(not has_ended, f'an alert outlasts the fault by 90 s: {alerts()}',
        f'named after {noticed:.0f} s, left after {turned:.0f} s, cleared {healed:.0f} s after the fault: {named[0]["message"]}')
