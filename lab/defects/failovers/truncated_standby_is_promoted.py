"""Another program cuts a standby's image short while its agent runs. `disk verify` passes, the standby is promoted, and the disk is unavailable
once that host's agent has restarted. With `data` the part that is cut off holds a write."""
from rigs.relayed import *
begin('ash', 'birch'); tw('disk create db --size 16M --host ash')
h = conn('ash', 'db'); h.pwrite(b'\1' * 4096, 0)
if 'data' in sys.argv: h.pwrite(b'\2' * 4096, 12 << 20)
h.flush(); h.shutdown()
tw('standby add db --to birch'); current('db'); time.sleep(2)
os.truncate(image('birch'), 8 << 20)
verified = run('disk verify db').returncode
promoted = run('standby promote db').returncode if verified == 0 else None
owner = tw('disk show db')['owner']
agents['birch']['p'].terminate(); agents['birch']['p'].wait(); agent('birch'); time.sleep(3)
serving = until(lambda: tw('disk show db')['serving'], 10)
state = f'verify exits {verified}, the promotion exits {promoted}, {owner} owns the disk, and it is {"" if serving else "not "}served; alerts {alerts()}'
verdict(not serving, state, state)
