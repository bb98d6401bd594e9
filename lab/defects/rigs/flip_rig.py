"""Additions to oncall_rig.py: disks with known contents, and a drive that silently changes one bit of a copy."""
from rigs.oncall_rig import *

DATA = random.randbytes(8 * MIB)
def filled(name, options=''): tw(f'disk create {name} --size 8M --host ash {options}'); put(name, DATA)
def image_of(name, host): return next(copy['path'] for copy in disk(name)['copies'] if copy['host'] == host)
def settle(name, host):
    "Waits until that copy's image has the data, and its checksums have been stored."
    def has_data():
        with open(image_of(name, host), 'rb') as image: return image.read() == DATA
    assert until(has_data, 20, .2); time.sleep(4)
def flip(name, host, offset=MIB):
    fd = os.open(image_of(name, host), os.O_RDWR); os.pwrite(fd, bytes([os.pread(fd, 1, offset)[0] ^ 1]), offset); os.fsync(fd); os.close(fd)
