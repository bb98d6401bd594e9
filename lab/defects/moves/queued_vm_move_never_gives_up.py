"""`vm move --give-up 5s --wait` is queued behind another VM's move, and its destination then dies. The other move completes. This one stays
queued, and only an admitted move counts silence, so the command never ends."""
from rigs.loopback import *
start_controller()
for name in 'ash', 'birch', 'cedar': start_agent(name, '--uplink', '4MB', '--compression', 'off')
hosts_up('ash', 'birch', 'cedar')
for name, vm in [(f'big{n}', 'big') for n in range(4)] + [('db', 'web')]:
    tw(f'disk create {name} --size 16M --host ash --vm {vm}'); h = conn('ash', name); h.pwrite(os.urandom(16 << 20), 0); h.flush(); h.shutdown()
time.sleep(2); tw('vm move big --to cedar')
moving = spawn([BIN, *'vm move web --to birch --give-up 5s --wait'.split()], 'move')
def states(): return {m['disk']: m['state'] for m in tw('move list')}
assert until(lambda: states().get('db') == 'queued', 5), states()
kill('birch')
until(lambda: moving.poll() is not None, 60)
print('exit', moving.poll(), '|', log('move').strip().splitlines()[-1], '|', states(), alerts())
verdict(moving.poll() is None, 'the destination has been dead for 60 s, and a move with --give-up 5s still waits', 'the move has ended')
