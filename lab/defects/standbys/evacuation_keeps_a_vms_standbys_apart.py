"""A protected VM has its disks on ash and its standbys on birch. One disk is promoted, and birch is then evacuated, after a preparation. `vm move` brings the
disks together on cedar. The evacuation has sent one standby towards elm, and the other is on ash. Nothing fails, and there is room everywhere.

The controllers are to bring such standbys together by themselves after --replace-standby-after, which is 6 s here. They never do while the evacuation
waits for that. So it does not end, and the VM has no common point. The control leaves the evacuation out, and the standbys are then brought together."""
import sys

from rigs.cluster_rig import *

Machine('ctl', 'controller', '64M', options=['--replace-standby-after', '6s'])
for name in 'ash', 'birch', 'cedar', 'elm': Machine(name, size='200M')
start_all()
for name in 'ab': tw(f'disk create {name} --size 4M --vm web --host ash'); put(open_uri(uri(machines['ash'], name)), b'x' * 65536, 0, flags=nbd.CMD_FLAG_FUA)
def state(): return [(d['name'], d['owner'], d['standby']['host'], d['standby']['moving_to'], d['standby']['state']) for d in tw('disk list')]
def is_protected(): return len({s[2:] for s in state()}) == 1 and state()[0][3:] == (None, 'current')
tw('vm protect web --sync --to birch'); assert until(is_protected); tw('standby promote b')
target = 'cedar'
if 'control' not in sys.argv:
    tw('evacuation start ' + tw('evacuate --host birch --prepare --wait')['id']); assert until(lambda: state()[1][1] != 'birch'); say(state())
    target = 'elm' if state()[0][3] == 'cedar' else 'cedar'
tw(f'vm move web --to {target} --wait'); say(state())
is_well = until(lambda: is_protected() and all(e['ended_at'] for e in tw('evacuation list')), 45, 0.5); say(state(), [e['blocked'] for e in tw('evacuation list')])
leave(0, 'ok: the standbys are together') if is_well else leave(1, 'DEFECT: 45 s after the disks came together, the standbys are apart and the evacuation has not ended')
