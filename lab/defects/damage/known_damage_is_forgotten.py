"""A drive flips a bit, a guest's read finds that, and `copy_error` fires. No later read may return the damaged block.

- `flush`: the drive fails one flush, while the guest writes elsewhere.
- `full`: the drive is full for a while, the guest overwrites other blocks, and the agent is restarted in good order.

With `control` the drive neither fails nor fills."""
from rigs.checksum_rig import *

AT, IS_FULL = MIB, 'full' in sys.argv
hosts('ash', 'ash', replays=True); ash, data = H['ash'], random.randbytes(64 * MIB)
tw('disk create db --size 64M --host ash'); put('db', data); ash.stop(); ash.boot()
rot('db', 'ash', AT + 100)
assert get('db', 4096, AT) is None; await_('the alert', lambda: 'copy_error' in alerts())
if IS_FULL:
    if not IS_CONTROL: ash.drive.fill()
    for _ in range(12): put('db', data[32 * MIB:], 32 * MIB); time.sleep(0.3)
    time.sleep(3); ash.stop(); sh(f'rm -f {ash.dir}/filler'); ash.boot()
else:
    sh(f'sync -f {ash.dir}')  # A flush that fails ext4's own journal would end the file system.
    h = guest('db'); h.pwrite(data[:4096], 32 * MIB)
    ash.drive['failing_flushes'] = int(not IS_CONTROL)
    try: h.pwrite(data[:4096], 48 * MIB); h.flush(); h.shutdown()
    except nbd.Error as error: say(error)
    del h
    ash.units.await_replays(int(not IS_CONTROL))
    await_('the disk', lambda: (it := guest('db')) and drive.read(it, 0) == data[0])
found = until(lambda: get('db', 4096, AT), 10, 0.5); time.sleep(4)
say(lines('ash', 'checksums'), alerts())
assert found != data[AT:AT + 4096]
verdict(found, 'the guest read the block that was known to be damaged, with no error', 'reads of the block still fail')
