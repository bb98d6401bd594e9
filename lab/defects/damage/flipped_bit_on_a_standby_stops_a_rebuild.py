"""An owner's host comes back without its copy, which must then be rebuilt from the sync standby by itself. The standby's drive has flipped one bit.
That must cost only its own block, as it does in a promotion or a recovery. With `control` no bit flips."""
import shutil

from rigs.checksum_rig import *

hosts('ash birch', 'birch'); ash, data = H['ash'], make('db'); owned = os.path.dirname(path('db', 'ash'))
if not IS_CONTROL: rot('db', 'birch', MIB)
ash.kill(); shutil.rmtree(owned); ash.boot(); time.sleep(3)
is_served = until(lambda: show('db')['serving'], 40, 0.5) and get('db', 4096, 0) == data[:4096]
if is_served: assert get('db', 4096, MIB) == (data[MIB:MIB + 4096] if IS_CONTROL else None) and get('db', 4096, MIB + 4096) == data[MIB + 4096:MIB + 8192]
verdict(not is_served, f'the whole disk is still down after 40 s: {[it["message"] for it in tw("alerts") if it["kind"] == "copy_error"]}', 'the owner was rebuilt')
