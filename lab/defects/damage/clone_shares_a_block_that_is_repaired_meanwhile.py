"""A template on XFS has a flipped bit, and its standby is paused. A disk is made from it on its host, and so shares its blocks.
The standby returns once they are shared, and the template is repaired before a later check of its blocks could reach that one.
The clone must equal the template, or fail. With `control` the template is repaired before the clone begins."""
import glob
from concurrent.futures import ThreadPoolExecutor

from rigs.checksum_rig import *

AT = 15 * MIB
ash, birch = Host('ash', '--reserve 8M', True, '400M', 'xfs'), Host('birch', '--reserve 8M'); start()
tw('disk create base --size 16M --host ash'); data = random.randbytes(16 * MIB); put('base', data)
tw('standby add base --to birch'); await_('the standby', lambda: show('base')['standby']['state'] == 'current')
template, pool = path('base', 'ash'), ThreadPoolExecutor(); rot('base', 'ash', AT)
birch.p.send_signal(signal.SIGSTOP); read = pool.submit(get, 'base', 4096, AT)
await_('the damage to be found', lambda: lines('ash', 'fails its checksums'))
if IS_CONTROL: birch.p.send_signal(signal.SIGCONT); await_('the repair', lambda: lines('ash', 'repaired'))
ash.drive['read_delay_micros'] = 50000
made = pool.submit(do, 'disk create web --from base --host ash')
def is_shared(): return any(it != template and os.stat(it).st_blocks >= 16 * MIB // 512 for it in glob.glob(f'{ash.dir}/copies/*/image*'))
if not until(is_shared, 8, 0.005): ash.drive['read_delay_micros'] = 0  # A clone that checks first shares nothing before the repair.
birch.p.send_signal(signal.SIGCONT); await_('the repair', lambda: lines('ash', 'repaired')); ash.drive['read_delay_micros'] = 0
is_made, sound = made.result().returncode == 0, data[AT:AT + 4096]
assert get('base', 4096, AT) == sound, 'the template was not repaired'
verdict(is_made and get('web', 4096, AT) not in (None, sound), f"the clone's guest reads the flipped bit with no error, and the alerts are {alerts()}", 'the clone serves no damage')
