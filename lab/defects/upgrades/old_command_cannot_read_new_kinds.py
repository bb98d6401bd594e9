#!/usr/bin/python3 -B
"""The previous release's command line follows the events of a cluster that runs this one, and lists its alerts. It fails at the first event of the kind `order`,
and lists no alert while one of a new kind fires. Right: both commands work. With `control` this release's command line is used."""
import json
import sys

from rigs.upgrades import (
    BIN,
    agent,
    alerts,
    controller,
    hosts_up,
    previous_binary,
    run,
    tmpfs,
    tw,
    until,
    verdict,
)

binary = BIN if 'control' in sys.argv else previous_binary()
tmpfs('ash', '200M'); controller(); agent('ash'); hosts_up('ash')
cursor = tw('events --once')['cursor']
tw('disk create db --host ash --size 10G')
assert until(lambda: any(kind == 'host_overcommitted' for kind, *_ in alerts())), 'no alert of a new kind fires'
events, listed = run(f'events --once --after {cursor}', binary=binary), run('alerts', binary=binary)
for done in events, listed:
    if done.returncode != 0: verdict(True, f'`{done.args[1]}` exits {done.returncode}: {" ".join((done.stdout + done.stderr).split())}', '')
is_whole = 'was created' in events.stdout and any('add up to' in it['message'] for it in json.loads(listed.stdout))
verdict(not is_whole, 'an event or an alert is left out', 'both commands work')
