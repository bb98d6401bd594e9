"""The owner's host dies for good, and `standby_lag` fires. The operator gives `standby remove`, which the runbook offers under that alert.
The runbook also says that a replica is kept if it is dropped while the owner is in doubt or lost. That holds if the owner's
directory is gone, but not if its whole host is. The in-sync standby, which is the only copy left, is deleted at once and with no warning."""
from rigs.controllers import *
import glob
start('ash birch')
tw('disk create db --size 16M --host ash'); tw('standby add db --to birch --sync'); current('db'); write('ash', 'db', 7)
kill_host('ash'); await_down('ash')
assert until(lambda: ('host_down', None, 'ash') in alerts(), 10)
result = run('standby remove db'); time.sleep(3)
images = glob.glob(f'{ROOT}/birch/copies/*/image.raw')
print('standby remove: exit', result.returncode, result.stderr.strip(), '; images on birch:', len(images), '; alerts:', alerts())
verdict(not images, 'the only copy that was left of a disk was deleted while its owner was known to be down', 'the standby was kept, or its removal refused')
