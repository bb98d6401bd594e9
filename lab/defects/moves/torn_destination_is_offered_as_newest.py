"""A destination counts as a whole copy from the moment that it was prepared for a handoff, for as long as the source stays in that epoch.
Here that handoff is given up, the destination falls behind, and it is in the middle of its catch-up when the source loses its storage.
The alert says that `force-start --use` serves "the newest copy", and prefers it to the standby. The disk then has a write without one
that was flushed before it, so it matches no point in time, and nothing warns of that. Needs the debug binary, for one stall point."""
from rigs.loopback import *
os.mkdir(f'{ROOT}/stall'); ENV['TIDEWATER_STALL_DIR'] = f'{ROOT}/stall'
begin('ash', 'birch', 'cedar')
tw('disk create db --size 64M --host ash'); guest = connect('ash', 'db'); assert writes(guest, OLD)
protect('db', 'cedar'); agents['cedar']['p'].send_signal(signal.SIGSTOP)
open(f'{ROOT}/stall/stream-before-throttle', 'w').write('3000')
tw('move start db --to birch --limit 3MB'); assert until(lambda: not os.listdir(f'{ROOT}/stall'), 20), 'is this the debug binary?'
kill('birch'); time.sleep(5)
FIRST, LAST = 16000, 0
assert writes(guest, NEW, FIRST)
guest.pwrite(os.urandom(30 << 20), 1 << 20); guest.flush(); assert writes(guest, NEW, LAST)
start_agent('birch')
assert until(lambda: open(image('birch'), 'rb').read(1)[0] == NEW, 30); time.sleep(2.5)
kill('ash'); shutil.rmtree(f'{ROOT}/ash'); agents['cedar']['p'].send_signal(signal.SIGCONT); start_agent('ash')
assert until(lambda: len((show()['waiting'] or {}).get('candidates', ())) > 0, 30); time.sleep(2)
alert = next(a for a in tw('alerts') if a['kind'] == 'disk_waiting'); print(alert['message']); print(show()['waiting']['candidates'])
started = run(alert['command'].removeprefix('tidewater ')); assert until(lambda: show()['serving'], 20)
disk = connect('ash', 'follow/db'); first, last = reads(disk, FIRST), reads(disk, LAST)
is_warned = 'incomplete' in alert['message'] + started.stdout + started.stderr
state = f'the disk is served from {show()["owner"]}; the write that was flushed first reads {first}, and the last reads {last}; warned: {is_warned}'
verdict(last == NEW and first != NEW and not is_warned, state, state)
