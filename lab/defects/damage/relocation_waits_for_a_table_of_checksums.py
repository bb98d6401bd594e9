"""A guest has written 1.1 GiB all over a disk of 2 TiB, whose drive is then evacuated. Towards the end of that the guest rests for a few seconds.
The relocation's last step closes the copy, which waits for the merging of its checksums into their table. The guest waits too.
Right: it pauses for a moment (P163). With `control` the guest does not rest."""
from rigs.table_rig import *

sh(f'mkdir {ROOT}/second; truncate -s 4T {ROOT}/second.backing; mkfs.xfs -qK -l size=64m {ROOT}/second.backing; mount -o loop {ROOT}/second.backing {ROOT}/second; mkdir {ROOT}/second/t')
ash = Host('ash', 'xfs', '4T', f'--drive {ROOT}/second/t'); start(); tw('disk create big --size 2T --host ash'); guest = scatter('big', 'ash')
drives = [f'{ash.dir}/agent', f'{ROOT}/second/t']; old, new = drives if show('big')['copies'][0]['path'].startswith(ash.dir) else drives[::-1]
def copied(): return sum(os.stat(f'{folder}/{name}').st_blocks * 512 for folder, _, names in os.walk(new) for name in names if 'reserve' not in folder + name) / (BLOCKS * 4096)
began, evacuation = time.time(), background(timed, f'evacuate --host ash --drive {old} --wait')
assert until(lambda: (part := copied()) > 0.1 and (time.time() - began) * (1 - part) / part < 8, 400); rest(guest); evacuation.join(); time.sleep(2)
assert show('big')['copies'][0]['path'].startswith(new); waited = guest.stats()['worst_ever']
verdict(waited > 3, f'the guest waited {waited:.1f} s for the last step', f'the guest waited at most {waited:.1f} s')
