"""A guest on vhost-user-blk writes 8 MiB, and then zeroes them without the flag `unmap`, as `blkdiscard --zeroout` does. In virtio
only that flag lets a device give the space up. The host then fills, and the guest overwrites the same range. That must succeed.

    control   the range is not zeroed"""

from rigs.clients_rig import *

os.mkdir(f'{ROOT}/ash'); sp.check_call(['mount', '-t', 'tmpfs', '-o', 'size=512M', 'none', f'{ROOT}/ash']); mounts.append(f'{ROOT}/ash')
begin('ash'); tw('disk create db --size 16M --host ash')
guest, STEP, BYTES = Guest().connect(socket_of('ash')), 64 << 10, 8 << 20
def failures(value): return sum(guest.wait(guest.submit(WRITE, at, bytes([value]) * STEP)) != OK for at in range(0, BYTES, STEP))
def allocated(): return os.stat(image('ash')).st_blocks * 512
assert failures(1) == 0 and guest.flush() == OK
before = allocated()
if not IS_CONTROL: assert guest.wait(guest.submit(ZEROES, 0, length=BYTES)) == OK and guest.flush() == OK
after = allocated()
with contextlib.suppress(OSError), open(f'{ROOT}/ash/filler', 'wb', 0) as filler:
    while True: filler.write(bytes(1 << 20))
failed = failures(2); guest.quit()
story = f'the image went from {before} to {after} bytes, and {failed} of {BYTES // STEP} overwrites failed on the full host'
verdict(failed, story, story)
