"""After `host remove`, a disk with no standby is down for good, but `alerts` is empty and `status` shows nothing amiss.

Right: an alert, or a count in `status` and the metrics, lasts until that disk is deleted. The control does not remove the dead host."""

from rigs.cluster import *

agents = {name: agent(name, size='100M') for name in ('ash', 'birch')}
start()
create('db', 'ash', 8)
agents['ash'].kill()
await_('the alert', lambda: any(it['kind'] == 'host_down' for it in tw('alerts')))
if not IS_CONTROL: tw('host remove ash')
time.sleep(20)
verdict(not show('db')['serving'] and not tw('alerts'), f'db is not served, no alert fires, and `status` says: {run("status").said}', 'an alert fires')
