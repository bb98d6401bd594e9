#!/usr/bin/python3 -B
"""An empty disk has a backup, and 80,000 scattered blocks have been trimmed since. The record of those changes is nearly all that its move has to send.
Right: the move takes as long as its --limit demands, but for the last 100 kB."""
from rigs.cluster import *

RATE = 20_000
agent('ash', size='900M'); agent('birch', size='900M'); start(); create('db', 'ash', 400 << 10, 0)
tw('backup begin db --name nightly'); tw('backup end db --name nightly')
guest = connect('db')
for at in range(80_000): guest.trim(4096, at * 4096 * 1000)
guest.flush()
began = time.monotonic(); move = tw(f'move start db --to birch --limit {RATE * 8 // 1000}kbit --wait'); seconds = time.monotonic() - began
if move['bytes_sent'] < 200_000: cannot('the record is too small')
state = f'a move with a limit of {RATE} bytes a second sent {move["bytes_sent"]} in {seconds:.1f} s'
verdict(move['bytes_sent'] - 100_000 > RATE * seconds, state, state)
