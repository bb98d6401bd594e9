"""A serving owner's `image.raw` is deleted, and its other files stay. Its host has a second drive, and the cluster has no other host.
Emptying the drive used to save the disk, because a relocation reads the open image. It is now refused at its end, so the agent's next restart loses the disk.

    control   the image is not deleted"""
from rigs.core_rig import *

ash = Host('ash', '--reserve 8M', more=['ext4'])
start()
on_first_drive(ash, 'disk create db --size 8M --host ash')
data = fill(ash.connect('follow/db'), 8)
if not IS_CONTROL:
    os.unlink(image('db', 'ash'))
    await_('the alert', lambda: 'copy_error' in alerts())
done = run(f'evacuate --host ash --drive {ash.dir} --wait', 30)
say(done.returncode, done.said[-300:], *(line for line in log('ash').splitlines() if 'stays on its drive' in line))
ash.kill()
ash.boot()
verdict(read_disk(ash, 'follow/db', 15) != data, 'the relocation was refused, and the disk is gone after a restart', 'the disk is whole on the other drive')
