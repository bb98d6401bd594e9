"""A disk is moved away, rewritten and moved back, which leaves 200 MiB in `replaced-stale.raw`. That space counts as free, and is to give way to anything that needs it.
But a new thick disk that fits is refused, because "its host has too little free space". There is no fault.

    ext4      the drive has ext4, in place of XFS
    control   the guest rewrites nothing"""
from rigs.core_rig import *

ash, birch = Host('ash', '--reserve 8M', drive=True, size='600M', kind='ext4' if 'ext4' in sys.argv else 'xfs'), Host('birch')
start()
tw('disk create db --size 200M --host ash')
guest = birch.connect('follow/db')
fill(guest, 200)
tw('move start db --to birch --wait')
fill(guest, 0 if IS_CONTROL else 200)
tw('move start db --to ash --wait')
time.sleep(2)
say(run('host list').said)
done = run('disk create new --size 240M --thick --host ash')
verdict(done.returncode, f'a thick disk that fits is refused: {done.said}', 'the thick disk was made')
