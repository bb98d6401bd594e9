"""A VM has `vm protect --sync`, and its guest flushes each write. The site loses power, and the owner's host comes back with an empty drive.

The standbys have every flushed write, and forced starts would serve them all. But `copy_missing` gives `vm recover`, and so does the first row of the runbook's table that applies,
which adds "and delete the old disks". The common point trails the guest, so the new disks lack flushed writes, and the deletion destroys the only copies of those.
With `control`, the operator gives the forced starts."""
from pathlib import Path

from rigs.oncall_rig import *

cluster('ash birch'); DISKS, flushed = ['root', 'data'], {}
for d in DISKS: tw(f'disk create {d} --size 4M --host ash --vm web')
tw('vm protect web --to birch --sync'); [current(d) for d in DISKS]
def write():
    handles = {d: guest(d) for d in DISKS}
    try:
        for count in range(1, 1 << 30):
            for d, h in handles.items(): h.pwrite(struct.pack('Q', count) * 512, 0); h.flush(); flushed[d] = count
    except nbd.Error: pass
threading.Thread(target=write, daemon=True).start()
time.sleep(4); down('ash'); down('birch'); erase('ash'); up('ash'); up('birch')
assert until(lambda: all(disk(d)['waiting'] for d in DISKS), 40, .5); time.sleep(3); say('alerts')
if not CONTROL and any(kind == 'copy_missing' and 'vm recover' in message and 'force-start' not in message for kind, _, message in alerts()):
    say('vm recover web --as new'); names = {d: f'new-{d}' for d in DISKS}
    for d in DISKS: say(f'disk delete {d}')
else:
    names = {d: d for d in DISKS}
    for d in DISKS: tw(f'disk force-start {d} --use birch')
time.sleep(3); got = {d: struct.unpack_from('Q', contents(name))[0] for d, name in names.items()}
left = [struct.unpack_from('Q', Path(path).read_bytes())[0] for path in images('birch')]
verdict(any(got[d] < flushed[d] for d in DISKS) and len(left) == len(DISKS), f'the guest had flushed {flushed}, the disks have {got}, and no other copy is left', f'{flushed} was flushed, and the images have {left}')
