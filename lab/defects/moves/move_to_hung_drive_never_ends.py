"""A move whose destination hangs in a sync never ends, ignores --give-up, and raises no alert. It needs the debug binary.

The destination's first sync of the image does not return, as on a drive that has hung. A stall point stands in for that. The source stops
copying, because too much is unsaved. But the destination still answers pings, and that counts as contact. The move has `--give-up 5s`."""
from rigs.mirrors import *
os.mkdir(f'{ROOT}/stalls'); ENV['TIDEWATER_STALL_DIR'] = f'{ROOT}/stalls'
start('--uplink', '100MB', '--compression', 'off')
tw('disk create db --size 256M --host ash'); fill('ash', 'db', 256 * MIB)
point = f'{ROOT}/stalls/checkpoint-before-sync'
with open(point, 'w') as f: f.write('300000')
move = tw('move start db --to birch --give-up 5s')['id']
assert until(lambda: not os.path.exists(point), 20), 'no stall point was reached; is this the debug binary?'
show = lambda: {key: value for key, value in tw(f'move show {move}').items() if key in ('state', 'bytes_remaining', 'error', 'waiting')}
time.sleep(5); print('after  5 s:', show())
is_noticed = until(lambda: show()['state'] in ('failed', 'completed') or alerts(), 75, 1)
print('at the end:', show(), '; alerts:', alerts())
verdict(not is_noticed, 'the move has made no progress for 80 s, with --give-up 5s; it is still copying, with no error and no alert', 'the move has ended, or has an alert')
