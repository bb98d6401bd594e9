"""etcd reaches its quota while a move is copying, so it answers reads and refuses every change. `registry_unhealthy` fires. Ten
seconds later the source begins its handoff all the same, because it tests the registry only with a read. Neither end can then win the
epoch, and the guest hangs until an operator has repaired etcd.
Right: no handoff begins while the registry takes no change, and the guest runs on, as it does when the embedded store is full."""
from rigs.hosts_rig import *

for name in 'ab': agent(name)
etcd('--quota-backend-bytes 8000000'); start(store='etcd://127.0.0.1:2379'); create('db', 'a')
link = connect(follow('db', 'a'))
for at in range(16, 64): link.pwrite(os.urandom(MIB), at * MIB)
link.flush(); link.shutdown()
guest = Guest(follow('db', 'a'))
move = tw('move start db --to b --limit 3MB')['id']; time.sleep(2)
if not IS_CONTROL:
    await_('a full etcd', lambda: sh(f'head -c 700000 /dev/urandom | base64 | etcdctl put other/{time.time()}', False).returncode)
    if 'NOSPACE' not in sh('etcdctl alarm list').said: cannot('etcd is not full')
    say('alerts:', until(lambda: [it['kind'] for it in alerts()], 8), 'while the move is', tw(f'move show {move}')['state'])
until(lambda: guest.waiting() > 40, 70)
state = tw(f'move show {move}')['state']
verdict(max(guest.worst, guest.waiting()) > 15 or guest.errors, f'the move is {state}, and its guest hangs: {guest}', f'the move is {state}: {guest}')
