"""Which of two disks with one name is the newer is decided by their ids, which hold the controller's wall clock. Here `db` is deleted,
the controller's clock is set back by 20 minutes, and `db` is made again on another host. The machine with the controller then boots
from a snapshot. The deleted disk comes back and keeps the name, so `follow/db` serves its data, and the live disk is renamed.
Needs libfaketime. With the argument `control`, the clock is left alone, and the story passes."""
import os, sys
from rigs.sites import *
ash, birch = Machine('ash', 'controller agent'), Machine('birch', 'agent')
start_all(); create(ash); time.sleep(1); snapshot = ash.snapshot()
tw('disk delete db --force')
ash.kill('controller'); faked = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME='-20m', FAKETIME_DONT_FAKE_MONOTONIC='1')
if 'control' not in sys.argv: ENV.update(faked)
ash.start('controller')
for name in faked: ENV.pop(name, None)
hosts_up(ash, birch); tw('disk create db --size 16M --host birch'); assert birch.write(NEW); time.sleep(1)
ash.revert(snapshot); ash.start(); hosts_up(ash, birch)
until(lambda: sum(disk['serving'] for disk in tw('disk list')) == 2, 20); time.sleep(1)
seen = birch.read(export='follow/db')
state = f'follow/db reads {seen}, where the deleted disk had {OLD} and the live one {NEW}; disks {[(d["name"], d["owner"]) for d in tw("disk list")]}; alerts {alerts()}'
verdict(seen == OLD, state, state)
