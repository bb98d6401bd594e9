"""A vhost-user guest on cedar writes and flushes, and its memory is saved. The disk's standby dies, and its owner boots from an older
snapshot. The disk waits, and the operator runs the `host waive` that the alert gives, so it is served without a flushed write. The saved
guest is resumed. It must get errors, as it does after `disk force-start`, but it carries on from its cache over the older disk (P4, P61).

    cut-off   the wait is ended by `disk force-start`, but cedar cannot reach the controller, and so has an old record
    control   the wait is ended by `disk force-start`"""
import os, sys
from rigs.sites import *
from rigs.vguest import *
ctl, ash, birch, cedar = Machine('ctl', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('cedar', 'agent')
start_all(); create(ash); protect(birch)
path = tw('disk attach db --host cedar')['socket']; guest = Guest().connect(path)
assert guest.write(OLD, 8192) == OK and guest.flush() == OK; time.sleep(1); snapshot = ash.snapshot()
saved_run = tw('disk show db')['holder']['run']
cut(ash, ctl)  # So that the controller never hears of the next flush.
assert guest.write(NEW, 8192) == OK and guest.flush() == OK; guest.stop(); guest.close(); guest.inflight = None
birch.kill(); ash.revert(snapshot); heal(ash, ctl); ash.start()
assert until(lambda: 'disk_waiting' in alerts()); print([a['message'] for a in tw('alerts') if a['kind'] == 'disk_waiting'])
if 'cut-off' in sys.argv: cut(cedar, ctl)
if sys.argv[1:]: tw('disk force-start db')
else: tw('host waive birch')
assert until(lambda: ash.read(2) is not None, 20), tw('alerts'); assert ash.read(2) == OLD; time.sleep(2)
try: guest.connect(path); seen, statuses = guest.read(8192), (guest.write(OTHER, 4096), guest.flush())
except ConnectionError: seen, statuses = None, ()
guest.quit(); assert until(lambda: not tw('disk show db')['holder']['process'], 10)
done = run(f'disk attach db --host ash --resume {saved_run}')
# That name would be refused anyway, as one from before the run's end. So the reason counts.
if done.returncode != 1 or 'latest run' not in done.stderr: verdict(True, f'`disk attach --resume` exits {done.returncode} with "{done.stderr}" for memory that is newer than the disk', '')
state = f'the resumed guest reads {seen} where it had flushed {NEW}, and its write and flush have the statuses {statuses}'
verdict(seen == OLD or OK in statuses, state, state)
