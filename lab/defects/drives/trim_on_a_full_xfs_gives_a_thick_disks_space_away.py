"""A thick disk shares an XFS drive with a thin one, whose guest has filled the drive and keeps trying to write. The thick disk's guest trims, as `fstrim` does.
XFS carries a zeroing out by freeing the blocks and allocating new ones, and the neighbour takes them in between. The thick disk's guest then gets ENOSPC. Nothing has failed.
A thick disk must stay thick through trims, and its guest must be able to write all of it on a full drive (P168).

    control   no trims
    ext4      the drive has ext4"""
from rigs.core_rig import *

# isort: split
import threading

ash, gate = Host('ash', drive=True, size='400M', kind='ext4' if 'ext4' in sys.argv else 'xfs'), Host('gate')
start(); tw('disk create db --size 128M --host ash --thick'); tw('disk create neighbour --size 400M --host ash')
guest, neighbour, is_full = gate.connect('follow/db'), gate.connect('follow/neighbour'), threading.Event(); fill(guest, 128)
def refusals(request, *arguments):
    try: request(*arguments); return 0
    except nbd.Error as error: assert error.errno == 'ENOSPC', error; return 1
def keep_writing():
    at = 0
    while at < 400 * MIB:
        if refusals(neighbour.pwrite, b'n' * 65536, at): is_full.set(); time.sleep(0.002)
        else: at += 65536
threading.excepthook = lambda _: None; threading.Thread(target=keep_writing, daemon=True).start(); assert is_full.wait(60); time.sleep(2)
for attempt in range(8):
    trims = 0 if IS_CONTROL else sum(refusals(guest.trim, MIB, at * MIB) for at in range(128))
    guest.flush(); time.sleep(3); left = os.stat(image('db', 'ash')).st_blocks // 2048
    writes = sum(refusals(guest.pwrite, b'x' * MIB, at * MIB) for at in range(128)); guest.flush()
    say(f'{trims} trims were refused, the image has {left} MiB, and {writes} writes were refused')
    if trims or writes: break
verdict(trims or writes, f'a thick disk of 128 MiB is left with {left} MiB. {trims} trims and {writes} of 128 writes got ENOSPC. Alerts: {alerts()}', 'the disk has stayed thick')
