"""A move meets a bad sector on its source, and fails "without contact" although both hosts and the network are sound."""
from rigs.bad_sectors import Drive, make_unreadable
from rigs.mirrors import *
drive = Drive('ash')
spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl'], 'ctl'); agent('ash'); agent('birch')
assert until(lambda: json.dumps(tw('host list')).count('"up": true') == 2, 20)
path = f'{ROOT}/ash/db.raw'
with open(path, 'wb') as f: f.write(os.urandom(16 * MIB))
tw(f'disk import db --path {path} --host ash --move'); make_unreadable(drive, tw('disk show db')['copies'][0]['path'], 2 * MIB)
job = tw('move start db --to birch --give-up 5s')['id']
assert until(lambda: tw(f'move show {job}')['state'] == 'failed', 60)
error = tw(f'move show {job}')['error']
verdict('without contact' in error, error, error)
