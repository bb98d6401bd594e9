"""A disk's backups all have one name. The registry is restored while one is open, so that export is given up. The restored record lists the
earlier backup of that name as ended, and `backup end` exits 0. With `control`, the open backup has a new name."""
from rigs.operator_rig import *
name = 'other' if CONTROL else 'nightly'
begin('ash'); tw('disk create db --size 8M --host ash'); tw('backup begin db --name nightly'); tw('backup end db --name nightly'); backup = back_up()
h = nbd.NBD(); h.connect_uri(tw(f'backup begin db --name {name}')['disks'][0]['uri']); restore(backup); start_controller(); hosts_up('ash')
is_given_up = until(lambda: reads(h) is None, 15, 0.2); status = run(f'backup end db --name {name}').returncode
state = f'the export {"fails its reads" if is_given_up else "can be read"}, and `backup end` exits {status}'; verdict(is_given_up and status == 0, state, state)
