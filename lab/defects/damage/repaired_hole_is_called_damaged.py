"""A lone disk's image has lost 2 MiB to a hole, and that damage is known. Its agent is killed just after a write nearby.
Then the host of its stale copy returns, and the blocks are repaired from there. They are sound now, so the guest must be able to read them.

With `move` the disk is then moved off that drive, as the alert advises, and must keep its data.
With `control` the agent stops in good order."""
from rigs.checksum_rig import *

AT, LENGTH, data = 2 * MIB, 2 * MIB, random.randbytes(8 * MIB)
hosts('ash birch cedar', 'ash'); ash, birch = H['ash'], H['birch']
tw('disk create db --size 8M --host birch'); put('db', data); tw('move start db --to ash --wait'); time.sleep(3); birch.stop()
owned = path('db', 'ash'); sh(f'fallocate -p -o {AT} -l {LENGTH} {owned} && sync {owned}')
assert get('db', LENGTH, AT) is None, 'the hole was not noticed'
put('db', data[:4096]); ash.stop() if IS_CONTROL else ash.kill()
ash.boot(); await_('the disk', lambda: show('db')['serving']); time.sleep(4); birch.boot()
def is_repaired(): return get('db', LENGTH, AT) == data[AT:AT + LENGTH]
is_served = until(is_repaired, 10, 1); sh(f'dd if={owned} iflag=nocache count=0')
assert Path(owned).read_bytes() == data, 'the image was not repaired'
if 'move' in sys.argv:
    tw('move start db --to cedar --wait'); found = get('db', LENGTH, AT)
    verdict(found not in (None, data[AT:AT + LENGTH]), f'{len(wrong_blocks(found or data[AT:], data[AT:AT + LENGTH]))} flushed blocks read {"wrongly" if any(found or b"") else "as zeroes"} with no error, and the alerts are {alerts()}', 'the guest read nothing wrong')
verdict(not is_served, f'the image is sound, but its reads fail: {[it["message"][:120] for it in tw("alerts")]}', 'the repaired blocks are served')
