"""A disk whose size is not a multiple of 4 KiB is backed up, grown, and backed up again. The second backup's bitmap must mark all the
space by which the disk has grown. A backup program that copies the marked ranges onto an older, enlarged volume leaves stale bytes otherwise."""
from rigs.hosts import *
ctl, ash = Host('ctl', 'controller'), Host('ash')
start_all(); old_size, new_size = (4 << 20) + 512, 8 << 20
create(ash, old_size); tw('backup begin db --name one'); tw('backup end db --name one'); tw(f'disk resize db --size {new_size}')
uri = tw('backup begin db --name two --since one')['disks'][0]['uri']
extents = json.loads(sh(f'nbdinfo --json --map=qemu:dirty-bitmap:one {uri}'))
unmarked = sum(max(0, e['offset'] + e['length'] - max(e['offset'], old_size)) for e in extents if not e['type'])
verdict(unmarked, f'{unmarked} bytes by which the disk has grown are not marked', 'all the new space is marked')
