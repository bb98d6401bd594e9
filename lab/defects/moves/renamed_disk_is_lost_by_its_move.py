"""The registry is restored from a backup that is older than the disk `db`, while that disk's host is down. Somebody creates `db` again.
When the host returns, its disk is listed as `db.ID`, as docs/registry.md says. But its copy still looks its record up by the name `db`,
and takes the other disk's record for its own. An ordinary `move start` then makes the only copy stale for good.
With the argument `standby`, the other `db` has been deleted again and the disk's sync standby dies: the guest then waits for ever."""
from rigs.loopback import *
begin('ash', 'birch', 'cedar'); backup = back_up()
tw('disk create db --size 16M --host ash'); assert writes(connect('ash', 'db'), OLD)
kill('ash'); restore(backup); start_controller(); hosts_up('birch', 'cedar')
created = run('disk create db --size 16M --host birch')
if created.returncode == 0: tw('move start db --to cedar --wait'); tw('move start db --to birch --wait'); tw('move start db --to cedar --wait')
start_agent('ash'); hosts_up('ash')
def found(): return [d['name'] for d in tw('disk list') if d['owner'] == 'ash' and d['serving']]
assert until(found, 30); name = found()[0]
guest = connect('ash', f'follow/{name}'); assert reads(guest) == OLD and writes(guest, NEW)
print('the disk is served again, as', name)

if 'standby' in sys.argv:
    if name != 'db': tw('disk delete db')
    protect(name, 'birch', '--sync'); assert until(lambda: show(name)['standby']['can_promote'], 10)
    kill('birch'); began = time.time()
    is_served = writes(guest, OTHER, wait=45)
    verdict(not is_served, f'45 s after its sync standby died, the guest of {name} still waits; alerts {alerts()}', f'the guest waited {time.time() - began:.1f} s')

move = tw(f'move start {name} --to birch')
until(lambda: tw(f'move show {move["id"]}')['state'] in ('completed', 'failed', 'aborted'), 20)
def seen(): return reads(connect('ash', f'follow/{name}'))
is_guest_served = writes(guest, NEW)
kill('ash'); start_agent('ash'); hosts_up('ash'); until(lambda: seen() == NEW, 20)
state = f'its guest can write: {is_guest_served}; after a restart of the agent it reads {seen()}; copies {copies(name)}; alerts {alerts()}'
verdict(seen() != NEW or not is_guest_served, f'a move with no fault has taken {name} out of service: {state}', state)
