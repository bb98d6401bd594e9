"""A move's destination crashes just after it has stored the epoch that it won, and before it has stored the registry's proof of that.
The registry is restored from before the move, and every host returns. Nothing tells the new owner from a host that lies, so the disk
waits for an operator, although every fault has ended. It needs a debug build, for the crash point."""
from rigs.loopback import *
begin('ash')
ENV['TIDEWATER_CRASH_AT'] = 'owner-before-open'; start_agent('birch'); del ENV['TIDEWATER_CRASH_AT']; hosts_up('birch')
tw('disk create db --size 16M --host ash'); assert writes(connect('ash', 'db'), OLD)
backup = back_up()
tw('move start db --to birch'); agents['birch']['p'].wait(30); time.sleep(2)
restore(backup); start_controller(); start_agent('birch'); hosts_up('ash', 'birch')
is_served = until(lambda: show()['serving'], 30)
verdict(not is_served, f'30 s after every host is up, the disk waits: {show()["waiting"]}', 'the disk is served')
