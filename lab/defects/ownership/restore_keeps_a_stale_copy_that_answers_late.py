"""A disk moves from ash to birch, and the registry is restored from before that. Ash answers the roll call two seconds after birch.
Its copy has handed the disk on, so nobody should be asked to recover data from it. With `control`, birch is the one that is late."""
import sys
import time

from rigs.loopback import (
    alerts,
    back_up,
    begin,
    hosts_up,
    lose_what_is_held,
    relays,
    restore,
    show,
    start_controller,
    tw,
    until,
    verdict,
)

begin('ash', 'birch')
tw('disk create db --size 16M --host ash')
backup = back_up()
tw('move start db --to birch --wait')
tw('host wait ash --safe')
late = relays['birch' if 'control' in sys.argv else 'ash']
late.cut()
restore(backup)
start_controller()
time.sleep(2)
lose_what_is_held(late)
hosts_up('ash', 'birch')
assert until(lambda: show()['owner'] == 'birch' and show()['serving'], 30)
verdict(until(lambda: 'copy_kept' in alerts(), 3), 'the stale copy is kept, and raises an alert', 'no copy is kept')
