"""A guest overwrites a block while a backup is open, so its old contents are saved for that backup. The drive flips one bit of them.
The backup must read the right block, or get an error. With `control` no bit flips."""
import glob
import re

from rigs.checksum_rig import *

hosts('ash', 'ash'); tw('disk create db --size 8M --host ash')
data = random.randbytes(8 * MIB); put('db', data); time.sleep(3)
uri = re.search(r'nbd://[^"]+', json.dumps(tw('backup begin db --name monday'))).group(0)
put('db', b'n' * 4096, MIB); sh(f'sync -f {H["ash"].dir}')
old = data[MIB:MIB + 4096]
def holder(): return next((it for it in glob.glob(f'/proc/{H["ash"].p.pid}/fd/*') if 'layer' in os.path.realpath(it) and old in Path(it).read_bytes()), None)
await_('the block to be saved', holder); saved = holder()
at = Path(saved).read_bytes().index(old); sh(f'sync {saved}; dd if={saved} iflag=nocache count=0')
if not IS_CONTROL: flip(H['ash'], saved, at)
h = nbd.NBD(); h.connect_uri(uri)
try: is_wrong = h.pread(4096, MIB) != old
except nbd.Error: is_wrong = False
h.shutdown(); ended = do('backup end db --name monday').returncode
verdict(is_wrong, f'the backup read a flipped bit with no error, `backup end` exits {ended}, and the alerts are {alerts()}', 'the backup read no damage')
