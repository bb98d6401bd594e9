"""A backup of an imported disk is open while the disk moves away, so its former owner goes on serving it from the imported file. The operator
copies another image over that file, as the disk has left it. The export then gives the other image's bytes, and `backup end` exits 0.
`disk recover --from` notices the same change. With `control`, the file is left alone."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import in_place
from operator_rig import *
begin('ash', 'birch'); file = f'{ROOT}/db.raw'; open(file, 'wb').write(b'1' * (4 << 20)); open(f'{ROOT}/other.raw', 'wb').write(b'X' * (4 << 20))
tw(f'disk import db --path {file} --host ash'); in_place.upgrade(tw); h = nbd.NBD(); h.connect_uri(tw('backup begin db --name monday')['disks'][0]['uri'])
tw('move start db --to birch --wait'); time.sleep(2)
if not CONTROL: sp.check_call(['cp', f'{ROOT}/other.raw', file])
try: data = read_all(h)
except nbd.Error: verdict(CONTROL, 'a sound backup is given up', 'the backup is given up')
status = run('backup end db --name monday').returncode; later = tw('backup begin db --name tuesday --since monday')['disks'][0]['changed_bytes']
state = f'the export reads {data[:4]}, `backup end` exits {status}, and the next backup marks {later} bytes'
verdict(data != b'1' * (4 << 20), state, state)
