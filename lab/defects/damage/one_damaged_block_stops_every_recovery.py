"""A host dies for good, and the drive of its standbys has changed one bit of each. `disk recover` and `vm recover`, which
the alerts advise, fail as a whole and for good. So a protected VM's common point cannot be had at all. `control` changes no bit."""
from rigs.flip_rig import *

cluster('ash birch')
filled('db'); filled('root', '--vm web'); filled('data', '--vm web')
tw('standby add db --to birch'); tw('vm protect web --to birch')
for name in ('db', 'root', 'data'): current(name)
settle('db', 'birch'); settle('root', 'birch')
if not CONTROL: flip('db', 'birch'); flip('root', 'birch')
down('ash'); known_down('ash'); say('failover --host ash --wait')
left = ['disk recover db --as db2', 'vm recover web --as web2']
for pause in (0, 10, 20):  # A move gives a bad sector up after 25 s.
    if left: time.sleep(pause); left = [line for line in left if say(line, 90).returncode != 0]
if not left:
    for name in ('db2', 'web2-root', 'web2-data'): h = guest(name); assert h.pread(MIB, 0) + h.pread(7 * MIB - 4096, MIB + 4096) == DATA[:MIB] + DATA[MIB + 4096:]
verdict(left, f'one damaged block of the last copy fails {left} every time', 'both are recovered')
