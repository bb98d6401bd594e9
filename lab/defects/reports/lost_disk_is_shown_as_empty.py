"""A disk that held 8 MiB is shown with "0 B is allocated" once its dead host has been removed, as if nothing had been lost.

Right: the last known figure, or "unknown". The control does not remove the dead host."""

from rigs.cluster import *

agents = {name: agent(name, size='100M') for name in ('ash', 'birch')}
start()
create('db', 'ash', 8)
agents['ash'].kill()
await_('the alert', lambda: any(it['kind'] == 'host_down' for it in tw('alerts')))
if not IS_CONTROL: tw('host remove ash')
time.sleep(2)
allocated = show('db')['allocated_bytes']
verdict(allocated == 0, f'db held 8 MiB, and `disk show` says: {run("disk show db").said[:70]}', f'allocated_bytes is {allocated}')
