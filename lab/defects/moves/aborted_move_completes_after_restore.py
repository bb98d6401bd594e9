"""`move abort` exits 0 as soon as the registry has the ending, before either host has heard of it. After a restore from a backup that
was taken during the move, the same move goes on and completes. The interface says that a restored registry never changes an ending.
With the argument `snapshot`, the store's files go back instead, so that nothing announces the rollback."""
from rigs.loopback import *
begin('ash', 'birch')
tw('disk create db --size 64M --host ash'); connect('ash', 'db').pwrite(os.urandom(24 << 20), 0)
move = tw('move start db --to birch --limit 3MB')['id']; time.sleep(1); backup = back_up()
if 'snapshot' in sys.argv: store, = glob.glob(f'{ROOT}/store*'); sp.run(f'cp -a {store} {store}.old', shell=True, check=True)
for relay in relays.values(): relay.cut()
aborted = run(f'move abort {move}'); first = tw(f'move show {move}')['state']
if 'snapshot' in sys.argv: stop_controller(); sp.run(f'rm -r {store}; mv {store}.old {store}', shell=True, check=True)
else: restore(backup)
for relay in relays.values(): lose_what_is_held(relay)
start_controller(); hosts_up('ash', 'birch')
def state():
    shown = run(f'move show {move}'); return json.loads(shown.stdout)['state'] if shown.returncode == 0 else 'forgotten'
until(lambda: state() in ('completed', 'failed', 'aborted', 'forgotten'), 60, 0.3)
told = f'`move abort` exited {aborted.returncode} and the move was shown as {first}; after the restore it is {state()}, and the owner is {show()["owner"]}'
verdict(aborted.returncode == 0 and state() == 'completed', told, told)
