#!/usr/bin/python3 -B
"""The registry is lost with no backup, and the agent restarts too. The record that is made again says that a thick disk is thin, so its next move or trim gives its
space away. Right: it stays thick. With `control` the registry is kept."""
from rigs.cluster import (
    IS_CONTROL,
    agent,
    await_,
    connect,
    hosts,
    sh,
    show,
    start,
    started,
    tw,
    verdict,
)

ash = agent('ash', size='100M'); start()
tw('disk create db --host ash --size 4M --thick'); guest = connect('db'); guest.pwrite(b'1' * 512, 0); guest.flush(); guest.shutdown()
for process in started[-1], ash: process.terminate(); process.wait()
if not IS_CONTROL: sh('rm -r store')
hosts.remove('ash'); agent('ash'); start()
await_('the disk', lambda: any(disk['size_bytes'] for disk in tw('disk list')))
verdict(show('db').get('provisioning') != 'thick', 'db has become thin', 'db is still thick')
