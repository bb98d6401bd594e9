"""A VM migrates from ash to birch with `disk attach --successor`, and the only controller dies just before the switch. Both hosts
and the link between them are sound. The handover needs a controller, so the VM's first write on birch is not answered until one returns."""
from rigs.relayed import *

begin('ash', 'birch')
tw('disk create db --size 16M --host ash')
source = conn('ash', tw('disk attach db --host ash')['nbd_export']); assert finish(source, send(source, 1), 10)
destination = conn('birch', tw('disk attach db --host birch --successor')['nbd_export']); destination.pread(512, 0); time.sleep(2)
stop_controller(); source.flush(); source.shutdown()
spawn([BIN, *['disk', 'handover', 'db', '--to', 'birch']], 'handover')
cookie = send(destination, 2); answer = finish(destination, cookie, 40)
if answer is None:
    start_controller(); assert until(lambda: tw('disk handover db --to birch'), 30, 0.5)
    late = finish(destination, cookie, 30); assert late, 'the write has not succeeded after the handover'
verdict(not answer, f'the first write after the migration {"failed" if answer is False else f"had no answer for 40 s; once the controller was back: {late}"}', 'the migrated guest wrote without a controller')
