"""Two VMs are --apart. `disk set --vm` adds a disk on the second one's host to the first, and exits 0. `rule_broken` then fires.

P169 says that only a failover, `vm restart` or a boot may do that. The control asks for the same with `disk create --vm --host`, which is rightly refused."""
import sys

from rigs.probe_rig import *

ash, birch = fleet('ash birch'); make('a', ash, flags='--vm one'); make('b', birch, flags='--vm two'); make('c', birch); tw('vm set one --apart g'); tw('vm set two --apart g')
answer = ask('disk create d --size 4M --vm one --host birch' if 'control' in sys.argv else 'disk set c --vm one'); broken = until(lambda: alerts('rule_broken'), 3)
leave(1, f'DEFECT: it exited {answer.code}, and now {broken[0]["message"]}') if broken else leave(0, f'ok: {answer}')
