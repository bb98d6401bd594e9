#!/usr/bin/python3 -B
"""A disk's serial number is the first 20 characters of its name, so two disks of one VM can have the same one. The guest's udev names disks by it,
so one name could mean either disk.
Right: the serial numbers differ, or the second disk is refused because of its serial number. With `control` the names are short."""
from rigs.cluster import *

agent('ash', size='100M'); start(); serials = []
for name in [('db-' if IS_CONTROL else 'postgres-production-01-') + use for use in ('data', 'wal')]:
    for line in f'disk create {name} --host ash --size 1M --vm postgres', f'disk attach {name} --host ash --json':
        done = run(line)
        if done.returncode and 'serial' in done.said: verdict(False, '', done.said)
        if done.returncode: cannot(done.said)
    serials.append(Guest(json.loads(done.stdout)['socket']).request(8, 20).rstrip(b'\0').decode())
verdict(serials[0] == serials[1], f'both disks of one VM have the serial number {serials[0]!r}', f'the serial numbers are {serials}')
