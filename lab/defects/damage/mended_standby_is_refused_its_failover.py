"""A sync standby's drive changes one bit. A verification, such as a scrub, finds it, the checksum shows that the standby is wrong, and the
owner mends it. The copies are equal again. But `copy_differs` says that they differ and that either may be wrong, and when the owner's host
dies, the failover is refused. `control` changes no bit."""
from rigs.flip_rig import *

cluster('ash birch')
filled('db'); tw('standby add db --to birch --sync'); current('db'); settle('db', 'birch')
if not CONTROL: flip('db', 'birch')
say('disk verify db'); settle('db', 'birch'); say('alerts')
down('ash'); known_down('ash')
failover = say('failover --host ash --wait')
verdict(failover.returncode != 0 or contents('db') != DATA, 'a sync standby that equals its owner is refused its failover', 'the standby has taken over')
