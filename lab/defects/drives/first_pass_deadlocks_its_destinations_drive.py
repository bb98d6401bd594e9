"""A disk of 4 GiB with scattered data is given a standby on birch again and again, or with `move` is moved there. Nothing fails, but one first pass stops for good.
So does every flush on birch's drive, and with it the guest of another disk there. It takes a destination whose writes are each synced:

    (default)  birch's /dev/shm is full. Its drive has plain ext4, or with `xfs` XFS.
    journal    birch's ext4 is mounted with data=journal, and so has no direct I/O
    control    neither

Right: docs/hosts.md says that the agent only works more slowly in both cases (P27, P42, P43). It is a race, so this tries for 150 s."""
from rigs.life_rig import *

Host('ash', 'xfs', '50G'); birch = Host('birch', 'xfs' if 'xfs' in sys.argv else 'ext4', '50G', mounting=',data=journal' * ('journal' in sys.argv and not IS_CONTROL))
birch.stop(); sh(f'nsenter --mount=/proc/{birch.mounts.pid}/ns/mnt mount -t tmpfs -o size=64M none /dev/shm'); birch.start(); start('--keep-stale 1s')
tw('disk create db --size 4G --host ash'); guest = Guest('db', 'ash', 'slots=20000 stride=52 depth=32 fill=1 rate=20 every=1'); assert until(lambda: guest.lines('FILLED'))
tw('disk create other --size 16M --host birch'); other, answered = connect('other'), [time.time()]
def commit():
    try:
        while not time.sleep(0.02): other.pwrite(b'x' * 4096, 0); other.flush(); answered[0] = time.time()
    except nbd.Error: pass
def is_stuck(): return time.time() > answered[0] + 10
background(commit); time.sleep(1)
if not IS_CONTROL and 'journal' not in sys.argv: sh(f'cat /dev/zero > /proc/{birch.mounts.pid}/root/dev/shm/filler || true')
end, passes = time.time() + 150, 0
while time.time() < end and not is_stuck():
    passes += 1
    if 'move' in sys.argv:
        id = tw('move start db --to birch --hold')['id']; assert until(lambda id=id: is_stuck() or tw(f'move show {id}')['state'] == 'ready', 120); is_stuck() or tw(f'move abort {id}')
    else: tw('standby add db --to birch'); assert until(lambda: is_stuck() or show('db')['standby']['state'] == 'current', 120); is_stuck() or tw('standby remove db')
    assert until(lambda: is_stuck() or run('disk discard-copy db --host birch') and len(show('db')['copies']) == 1)
if is_stuck():
    sh(f'rm -f /proc/{birch.mounts.pid}/root/dev/shm/filler'); began = time.time(); sh(f'dd if=/dev/zero of={birch.dir}/probe bs=4k count=1 conv=fsync'); say(f'the drive syncs a file in {time.time() - began:.2f} s, and /dev/shm has room')
    until(lambda: not is_stuck(), 50); say(*alerts())
verdict(is_stuck(), f'in first pass number {passes}, the guest of another disk on its destination has had no answer for {time.time() - answered[0]:.0f} s', f'{passes} first passes ended, and the other guest went on')
