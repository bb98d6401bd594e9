"""A small, steady guest commits to a disk with a sync standby, and a scrub runs. The standby's drive then takes 90 ms for each write and 10 ms for each read.
The owner goes on waiting for it, and the guest keeps a twentieth of its rate for as long as the scrub lasts, which is over a day for 2 TB. No `standby_error` fires.
The standby must be given up, as it is within about 12 s when no scrub runs (P44, P180).

    control   no scrub runs"""
from rigs.core_rig import *

# isort: split
import random
import threading

ash, birch = Host('ash'), Host('birch', drive=True, size='600M')
start('' if IS_CONTROL else '--scrub-interval 20s')
tw('disk create db --size 300M --host ash'); guest = ash.connect('follow/db'); data = os.urandom(MIB)
for at in range(300): guest.pwrite(data, at * MIB)
guest.flush(); tw('standby add db --to birch --sync'); await_('the standby', lambda: in_sync('db'), 90)
commits = []
def commit():
    while True: guest.pwrite(data[:4096], random.randrange(64) * 4096); guest.flush(); commits.append(time.time()); time.sleep(0.02)
def rate(seconds): return sum(at > time.time() - seconds for at in commits) / seconds
def bytes_read(): return int(open(f'/proc/{birch.p.pid}/io').read().split('read_bytes: ')[1].split()[0])
threading.excepthook = lambda _: None; threading.Thread(target=commit, daemon=True).start(); before = bytes_read(); time.sleep(3)
if not IS_CONTROL: assert until(lambda: bytes_read() > before + 8 * MIB, 100, 0.005), 'no scrub began'
usual = rate(2); birch.drive['delay_micros'], birch.drive['read_delay_micros'] = 90000, 10000
for _ in range(9): time.sleep(5); say(f'{rate(5):.1f} commits a second, of {usual:.0f};', 'epoch', show('db')['epoch'], alerts())
slow = rate(15); birch.drive['delay_micros'] = birch.drive['read_delay_micros'] = 0
verdict(slow < usual / 4, f'45 s after its standby began to limp, the guest still makes {slow:.1f} commits a second instead of {usual:.0f}. Alerts: {alerts()}', f'the guest makes {slow:.0f} commits a second')
