"""A verification that has found a damaged standby throws that finding away if anything goes wrong later. Here the disk's other replica, the
destination of a held move, is down. The operator is told only about that host. No alert fires, and the damaged standby is promoted.
With --repair the standby gets its replaced-* files at this point, which shows that the comparison did take place."""
from rigs.mirrors import *
from rigs.hidden_damage import damage_unnoticed
start(names=('ash', 'birch', 'cedar'))
tw('disk create db --size 16M --host ash'); data = fill('ash', 'db', 16 * MIB); tw('standby add db --to birch --sync'); current('db')
move = tw('move start db --to cedar --hold')['id']; assert until(lambda: tw(f'move show {move}')['state'] == 'ready')
damage_unnoticed(path_of('db', 'birch'), 5 * MIB); kill('cedar'); time.sleep(1)
code, result, error = run('disk verify db'); print('verify: exit', code, result or error); time.sleep(2); print('alerts:', alerts())
tw(f'move abort {move}'); current('db'); until(lambda: standby('db')['can_promote'], 5); kill('ash')
code, _, error = run('standby promote db'); print('promote: exit', code, error)
wrong = len(wrong_blocks(read_all('birch', 'db'), data)) if code == 0 else 0
verdict(wrong, f'a verification compared the damaged standby and said nothing of it; it was promoted, and {wrong} flushed block reads wrong', 'the promotion was refused')
