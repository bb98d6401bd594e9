"""The volume of an imported image is reverted while its agent is stopped. The agent notices, and serves nothing, as it should. But `copy_quarantined`,
which the runbook lists for this very case, ends within a second. A roll call has replaced the owner by a copy that never existed, so from then on
`copy_missing` and `disk show` say that the copy's directory is gone, and give a path that was never used. The real image is listed as kept, because it
"may hold flushed writes that no other copy has". Nothing tells the operator any more that it came back older than it was."""
import os, sys
from rigs import in_place
from rigs.hosts import *
ctl, ash = Host('ctl', 'controller'), Host('ash')
volume = f'{ash.dir}/imports'
sh(f'truncate -s 32M {ROOT}/volume; mkfs.ext4 -q -b 4096 {ROOT}/volume; mount -o loop {ROOT}/volume {volume}; truncate -s 4M {volume}/image')
start_all(); tw(f'disk import db --host ash --path {volume}/image'); in_place.upgrade(tw); assert ash.write(OLD)
sh(f'fsfreeze -f {volume}; cp {ROOT}/volume {ROOT}/old; fsfreeze -u {volume}')
for _ in range(4): assert ash.write(NEW); time.sleep(0.5)
ash.signal(signal.SIGTERM); ash.running['agent'].wait(); sh(f'umount {volume}; mount -o loop {ROOT}/old {volume}'); ash.start()
assert until(lambda: any(kind.startswith('copy_') for kind in alerts())), 'the revert was not noticed'
time.sleep(5); assert ash.read() is None
firing, problems = alerts(), [copy['problem'] for copy in show()['copies']]
ash.kill(); sh(f'umount -l {volume}')
verdict('copy_quarantined' not in firing, f'five seconds after a revert was noticed, the alerts are {firing}, and the copies have {problems}', 'the alert lasts')
