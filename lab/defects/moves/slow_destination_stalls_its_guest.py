#!/usr/bin/python3 -B
"""A held move of 16 MiB is mirroring when its destination's drive slows to 100 writes a second. Its guest wants 200 scattered writes a second, or 2,000 with `busy`.
Right: once it is released, the move completes within 200 s, and the guest never stalls for over a second. With `hopeless` the drive does 5 writes a second, and the move may
say that it cannot end instead. With `control` the drive stays healthy."""
from rigs.slow_drives import *

agent('ash', size='500M'); drive = agent_on_drive('birch'); start(); create('db', 'ash', 16)
writer, id = Writer('db', 2000 if 'busy' in sys.argv else 200, 16), tw('move start db --to birch --hold')['id']
await_('the move', lambda: tw(f'move show {id}')['state'] == 'ready')
began = time.monotonic(); drive['delay_micros'] = 0 if IS_CONTROL else 200000 if 'hopeless' in sys.argv else 10000
time.sleep(3); tw(f'move complete {id}')
def outcome():
    time.sleep(1); move = tw(f'move show {id}')
    return 'completed' if move['state'] == 'completed' else 'hopeless' in sys.argv and 'too slow' in (move['error'] or '') and move['error']
ended = until(outcome, 200); (rate, stall), seconds = writer.since(began), time.monotonic() - began
drive['delay_micros'] = 0; writer.check()
state = f'{ended or "the move goes on"} after {seconds:.0f} s; its guest made {rate:.0f} writes a second, and stalled for {stall:.2f} s'
verdict(not ended or stall > 1, state, state)
