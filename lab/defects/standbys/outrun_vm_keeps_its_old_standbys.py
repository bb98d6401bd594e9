"""A protected VM's guest writes one disk at twice what the link carries, and the standbys' host is evacuated. The new standbys get one common point
after another, but never take over, so the evacuation does not end. With `control`, the guest is slow."""
import os, sys
from rigs.mirrors import *
start('--uplink', '20MB', '--compression', 'off', names=('ash', 'birch', 'cedar'))
tw('disk create db --size 64M --host ash --vm web'); tw('disk create root --size 16M --host ash --vm web'); fill('ash', 'db', 64 * MIB)
tw('vm protect web --to birch'); current('db'); current('root')
writer = guest('ash', 'db', f'--rw=randwrite --bs=64k --iodepth=8 --rate={1 if "control" in sys.argv else 40}m --size=64M', 200)
guest('ash', 'root', '--rw=randwrite --bs=4k --rate=100k --size=16M', 200)
time.sleep(15); began = time.time(); tw('evacuate --host birch')
has_moved = until(lambda: standby('db')['host'] == standby('root')['host'] == 'cedar', 90, 0.5)
assert writer.poll() is None, 'the guest has ended'
verdict(not has_moved, f'the standbys have not moved after 90 s: {standby("db")}', f'the standbys moved in {time.time() - began:.0f} s')
