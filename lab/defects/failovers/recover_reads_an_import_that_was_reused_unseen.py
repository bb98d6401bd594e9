"""An imported disk moves away, and its old host's agent is killed before it has stored that. The operator changes the file, and the agent starts again.
`disk recover --from` then exits 0 with bytes that the disk never had. With `time`, the agent stays up, and the file is written in place and given its old time back.
With `control`, the agent stays up and the file is left alone."""
import os, sys
from rigs import in_place
from rigs.operator_rig import *
is_killed = not CONTROL and 'time' not in sys.argv
begin('birch')
if is_killed: ENV['TIDEWATER_CRASH_AT'] = 'source-before-retire'
start_agent('ash'); ENV.pop('TIDEWATER_CRASH_AT', None); hosts_up('ash')
file = f'{ROOT}/db.raw'; open(file, 'wb').write(b'1' * (4 << 20))
tw(f'disk import db --path {file} --host ash'); in_place.upgrade(tw); tw('move start db --to birch --wait')
agents['ash']['p'].wait(20) if is_killed else time.sleep(3)
if not CONTROL:
    before = os.stat(file)
    with open(file, 'r+b') as image: image.write(b'X' * (4 << 20))
    if 'time' in sys.argv: os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
if is_killed: start_agent('ash'); time.sleep(4); hosts_up('ash')
in_place.upgrade_ash(tw)
recovered = run('disk recover db --as db-2 --from ash'); print(recovered.stderr.strip())
if recovered.returncode: verdict(CONTROL, 'a sound copy is refused', 'the recovery is refused')
data = contents('db-2'); print(json.loads(recovered.stdout)['recovered_from'], data[:4])
verdict(data != b'1' * (4 << 20), '`disk recover` gives bytes that the disk never had, with no warning', 'the bytes are right')
