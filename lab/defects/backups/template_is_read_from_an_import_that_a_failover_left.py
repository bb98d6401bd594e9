"""A new disk is being filled from an imported one. That one's owner loses the controller, and the disk fails over to its sync standby. The former owner
goes on serving the template's instant from the imported file, which the operator overwrites because the disk has left it. `disk create --from` exits 0 with
a mix of both. With `control`, the file is left alone."""
import os, sys
from rigs import in_place
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar'); file, SIZE = f'{ROOT}/db.raw', 80 << 20; open(file, 'wb').write(b'1' * SIZE); tw(f'disk import db --path {file} --host ash'); in_place.upgrade(tw)
protect('db', 'birch', '--sync'); tw('rack set rash --uplink 3MB'); time.sleep(1)
creation = background('disk', 'create', 'new', '--from', 'db', '--host', 'cedar'); procs.append(creation)
assert until(lambda: (show('new').get('filling') or {}).get('bytes_copied'))
relays['ash'].holds = lambda *_: True; agents['ash']['p'].send_signal(signal.SIGSTOP)
assert until(lambda: run('standby promote db').returncode == 0, 60, 0.5), 'the disk does not fail over'
agents['ash']['p'].send_signal(signal.SIGCONT); time.sleep(1); assert creation.poll() is None, 'the copy was too quick'
if not CONTROL:
    with open(file, 'r+b') as opened: opened.write(b'X' * SIZE)
if creation.wait(): verdict(CONTROL, 'a sound copy fails', f'the creation fails: {creation.stderr.read()}')
wrong = SIZE - contents('new').count(b'1'); verdict(wrong, f'`disk create --from` exits 0, and {wrong} bytes are not the template\'s', 'the new disk equals its template')
