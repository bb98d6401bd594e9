"""A clean-up job deletes the image of a move's destination. The agent notices, and `copy_error` fires. Seconds later the move hands
the disk to that file all the same, with no further command, and is `completed`. The next orderly restart of that agent loses every
write that the guest has flushed since, and the disk is down.
Right: a living owner hands nothing to an image that is gone. The move waits, fails, or makes the image anew."""
from rigs.hosts_rig import *

for name in 'ab': agent(name)
start(); create('db', 'a')
link = connect(follow('db', 'a'))
for at in range(16, 64): link.pwrite(os.urandom(MIB), at * MIB)
link.flush(); link.shutdown()
guest = Guest(follow('db', 'a'))
move = tw('move start db --to b --limit 2MB')['id']
path = await_('the image', lambda: next((it['path'] for it in show('db')['copies'] if it['role'] == 'incoming' and os.path.exists(it['path'])), None))
time.sleep(1)
if not IS_CONTROL:
    os.remove(path)
    say('alerts:', until(lambda: [it['kind'] for it in alerts()], 12), 'while the move is', tw(f'move show {move}')['state'])
until(lambda: tw(f'move show {move}')['state'] in ('completed', 'failed', 'aborted'), 90)
state, before = tw(f'move show {move}')['state'], guest.count
say('the move is', state); time.sleep(3)
stop('b'); flushed = guest.count; agent('b')
serves = until(lambda: guest.count > flushed + 20, 30)
say(guest, [it['message'] for it in alerts()])
verdict(not serves or (guest.end() or guest.lost(follow('db', 'a'))),
        f'the move is {state}, and after an orderly restart of b the disk is down, and no file has the {flushed - before} writes that were flushed since the handoff',
        f'the move is {state}, and the disk has every flushed write')
