"""A standby's drive cannot read one sector. The owner is sound. A backup is served by the standby and fails, which raises an alert that names the sector.

Every later backup is given to that standby again, and fails at the same place. So the disk cannot be backed up, although its owner could serve the backup.
With `control`, there is no bad sector."""
from rigs.sector_rig import *

cluster('birch'); faulty = faulty_ash()
tw('disk create db --size 4M --host birch'); put('db', b'A' * 4 * MIB); tw('standby add db --to ash'); current('db'); time.sleep(2)
down('ash', 'stop'); place = faulty.place(images('ash')[0], MIB); faulty.unmount()
if not CONTROL: faulty['unreadable'] = place
faulty.mount(); up('ash'); time.sleep(3); current('db')
def back_up(name):
    export = tw(f'backup begin db --name {name}')['disks'][0]; h = nbd.NBD(); h.connect_uri(export['uri'])
    is_whole = within(20, lambda: read_all(h)) == b'A' * 4 * MIB
    tw(f'backup end db --name {name} --abandon'); note(name, 'from', export['host'], 'is whole:', is_whole); return is_whole
back_up('monday'); time.sleep(8); say('alerts')
verdict(not back_up('tuesday'), 'the next backup was given to the standby that is known to be damaged, and failed too', 'the next backup is whole')
