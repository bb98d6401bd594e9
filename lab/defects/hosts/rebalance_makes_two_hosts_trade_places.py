#!/usr/bin/python3 -B
"""ash has the only disk, and birch is 1% larger. `rebalance` copies the whole disk there, which leaves the two as uneven as before.
Right: nothing moves. With `control` birch is 1% smaller."""
from rigs.cluster import IS_CONTROL, agent, create, show, start, tw, verdict

agent('ash', size='100M'); agent('birch', size='99M' if IS_CONTROL else '101M'); start(); create('db', 'ash', 30)
tw('rebalance --wait')
verdict(show('db')['owner'] != 'ash', 'the disk was moved for nothing', 'the disk has stayed')
