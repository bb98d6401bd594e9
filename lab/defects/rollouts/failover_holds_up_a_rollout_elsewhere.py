"""A disk once left ash for birch. Then birch dies and is failed over to cedar, which fences its guest. A rollout of the empty,
healthy ash now waits for that fenced guest, until an operator gives `host waive`.

Right: ash is patched, since a fenced guest needs nothing. In the control the disk was never on ash."""

from rigs.cluster import *

agents = {name: agent(name, size='100M') for name in ('ash', 'birch', 'cedar', 'elm')}
start()
create('db', 'birch' if IS_CONTROL else 'ash', 4)
if not IS_CONTROL: tw('move start db --to birch --wait')
protect('db', 'cedar')
guest = nbd.NBD(); guest.connect_uri(tw('disk attach db --host birch')['nbd_socket_uri'])
for _ in range(40): guest.pwrite(b'x' * 4096, 0); guest.flush(); time.sleep(0.2)
agents['birch'].kill()
await_('the alert', lambda: any(it['kind'] == 'host_down' for it in tw('alerts')))
if not tw('failover --host birch')['fenced']: cannot('the guest was not fenced')
run('rollout start --host ash --max-out 1 --no-reboot --exec true', 40)
host = tw(f'rollout show {tw("rollout list")[0]["id"]}')['hosts'][0]
verdict(host['state'] != 'done', f'after 40 s the empty ash is {host["state"]}: {host["blocked_by"]}', 'ash was patched')
