"""Gives the host ash the faulty drive of rigs/drive.py. Needs gcc and /dev/fuse."""
from rigs.oncall_rig import *

# isort: split
from rigs import oncall_rig

os.environ['DRIVE_INSIDE'] = '1'
from rigs import drive


def faulty_ash():
    faulty = drive.Drive('ash'); os.makedirs(f'{ROOT}/ash/images'); flags['ash'] = []; up('ash', BIN); hosts_up('ash'); return faulty
def spoil(faulty, name, offset):
    "Makes one sector of the owner's image unreadable. The host reboots in good order, so that no cache has that sector."
    image = disk(name)['copies'][0]['path']; down('ash', 'stop'); at = faulty.place(image, offset)
    faulty.unmount(); faulty['unreadable'] = at; faulty.mount(); up('ash'); time.sleep(3); assert serving(name)
def verdict(*words): drive.clean(); oncall_rig.verdict(*words)
