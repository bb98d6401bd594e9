"""A dead host whose guests have been started elsewhere goes on raising `host_down` after it is cordoned, if it has never owned a disk (P87).

birch runs a guest whose disk is on ash, and dies. The operator attaches the disk to ash by force, and cordons birch. With `control`, birch has once owned a disk."""
from rigs.operator_rig import *
begin('ash', 'birch'); tw('disk create db --size 4M --host ash')
if CONTROL: tw('disk create other --size 4M --host birch'); tw('disk delete other')
guest = connect('birch', attach('birch')); assert writes(guest, NEW); time.sleep(4)
kill('birch'); assert until(lambda: 'host_down' in alerts(), 30)
assert writes(connect('ash', attach('ash', '--force')), OTHER)
tw('host cordon birch')
verdict(not until(lambda: 'host_down' not in alerts(), 10), 'host_down still fires', 'the host counts as off on purpose')
