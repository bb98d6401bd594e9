"""Cinder's certificate can keep a disk that is no volume from failing over, by giving a volume the label of that disk's VM.

The disk db belongs to the VM web, and has a sync standby. Cinder may not even read it. But it may make a volume on db's host with
the VM label web, and no standby. The host then dies. `failover` should serve db from its standby, or Cinder's request should
have been refused. With `control`, the volume gets a label of its own.
"""
import sys
from pathlib import Path

from rigs.tlsrig import *

start()
tw('disk create db --size 16M --host ash --vm web'); tw('standby add db --sync --to birch'); rig.current('db')
cinder, volume = issue('cinder', 'volumes'), '11111111-2222-3333-4444-555555555555'
assert api(cinder, 'GET', '/v1/disks/db')[0] == 403
label = '99999999-2222-3333-4444-555555555555' if 'control' in sys.argv else 'web'
print('create:', api(cinder, 'POST', '/v1/disks', {'name': volume, 'size_bytes': 1 << 20, 'host': 'ash', 'vm': label})[0])
time.sleep(2)
agents['ash']['p'].kill()
failover = spawn([BIN, 'failover', '--host', 'ash'], 'failover')
is_served = until(lambda: tw('disk show db')['owner'] == 'birch', 22, 0.5)
print('failover:', failover.poll(), Path(f'{ROOT}/failover.out').read_text(), log('failover'))
assert 'Usage' not in log('failover')
verdict(not is_served and "Cinder's volume kept db, which is in sync and no volume, from failing over", 'db failed over')
