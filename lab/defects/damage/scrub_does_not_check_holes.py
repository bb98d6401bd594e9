"""An owner's file system loses a block of an image, which becomes a hole. A verification must find that the owner is the damaged one,
so that it is repaired from its sync standby.

With `control` the block is overwritten with zeroes instead."""
from rigs.checksum_rig import *

AT = MIB
hosts('ash birch', 'ash'); data, file = make('db'), path('db', 'ash'); time.sleep(5)
sh(f'dd if=/dev/zero of={file} bs=4096 seek={AT // 4096} count=1 conv=notrunc oflag=direct' if IS_CONTROL else f'fallocate --punch-hole -o {AT} -l 4096 {file}')
do('disk verify db')
is_repaired = until(lambda: lines('ash', 'repaired a damaged block'), 10); say(run('alerts').said[:400], 'can promote:', show('db')['standby']['can_promote'])
verdict(not is_repaired, 'the sound standby is said to differ, and the owner is neither blamed nor repaired', 'the owner was repaired')
