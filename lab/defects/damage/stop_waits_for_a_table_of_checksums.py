"""A guest has written 1.1 GiB all over a disk of 2 TiB, and rests for a few seconds. Its agent is then restarted in good order, as for an upgrade.
The agent stops serving every disk at once, and then goes on merging that one disk's checksums into their table. Another VM's guest waits all that time.
Right: the restart takes about a second, as it does after a kill. With `control` the guest does not rest."""
from rigs.table_rig import *

ash = Host('ash', 'ext4' if 'ext4' in sys.argv else 'xfs', '4T'); start(); tw('disk create big --size 2T --host ash')
guest = scatter('big', 'ash'); waited = longest_wait('small', 'ash'); rest(guest)
began = time.time(); ash.stop(); took = time.time() - began; ash.start(); time.sleep(4)
text = f'the agent took {took:.1f} s to stop, and the guest of another disk had no answer for {waited():.1f} s'
verdict(took > 4, text, text)
