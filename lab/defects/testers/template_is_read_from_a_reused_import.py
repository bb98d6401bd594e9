"""An imported disk moves away while a new disk is being filled from it, so its former owner goes on serving that instant from the imported file.
The operator overwrites the file, as the disk has left it. `disk create --from` exits 0 with a mix of both. With `control`, the file is left alone."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import in_place
from operator_rig import *
begin('ash', 'birch', 'cedar'); file, SIZE = f'{ROOT}/db.raw', 40 << 20; open(file, 'wb').write(b'1' * SIZE); tw(f'disk import db --path {file} --host ash'); in_place.upgrade(tw)
move = tw('move start db --to birch --hold')['id']; assert until(lambda: tw(f'move show {move}')['state'] == 'ready'); tw('rack set rash --uplink 4MB'); tw('rack set rbirch --uplink 4MB'); time.sleep(1)
creation = background('disk', 'create', 'new', '--from', 'db', '--host', 'cedar'); assert until(lambda: (show('new').get('filling') or {}).get('bytes_copied'))
tw(f'move complete {move} --wait'); time.sleep(1); assert creation.poll() is None, 'the copy was too quick'
if not CONTROL:
    with open(file, 'r+b') as opened: opened.write(b'X' * SIZE)
if creation.wait(): verdict(CONTROL, 'a sound copy fails', 'the creation fails')
wrong = SIZE - contents('new').count(b'1'); verdict(wrong, f'`disk create --from` exits 0, and {wrong} bytes are not the template\'s', 'the new disk equals its template')
