"""The dry run, the bytes left and the time left of an evacuation count all of a thick disk, although only its data is sent.

A thick disk of 240 MiB holds 12 MiB, on a link of 4 MB/s. The plan says 240 MiB and a minute. The evacuation sends 12 MiB in under 4 s.
Right: figures within a factor of three, or none. The control's disk is thin."""
from rigs.watch_rig import *

for name in ('ash', 'birch'): host(name, '--uplink 32Mbit', size='600M', kind='xfs' if 'xfs' in sys.argv else 'ext4')
control_plane('')
tw('disk create db --size 240M --host ash' + ('' if IS_CONTROL else ' --thick'))
guest = nbd.NBD(); guest.connect_uri(f'nbd+unix:///follow/db?socket={ROOT}/ash.sock'); guest.pwrite(os.urandom(12 * MIB), 0); guest.flush(); guest.shutdown(); time.sleep(4)
plan, began = tw('evacuate --host ash --dry-run'), now()
done = tw('evacuate --host ash --wait')
figures = f'the dry run said {plan["bytes_remaining"] / MIB:.0f} MiB and {plan["seconds_left"]} s, and the evacuation sent {done["bytes_sent"] / MIB:.0f} MiB in {now() - began:.1f} s'
verdict((plan['seconds_left'] or 0) > 3 * (now() - began), figures, figures)
