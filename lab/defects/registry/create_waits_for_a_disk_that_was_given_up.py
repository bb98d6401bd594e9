"""`disk create` goes on waiting for a disk that a roll call has given up, and then says that its outcome is unknown.

The host is cut off before the order, so it never hears of the disk. The controller's machine then loses power, and the host
comes back. With `control` the controller keeps running, and the disk is made."""
import time
from concurrent.futures import ThreadPoolExecutor

from rigs.core_rig import (
    IS_CONTROL,
    Host,
    alerts,
    await_,
    run,
    show,
    start,
    tw,
    verdict,
)

ash = Host('ash')
controller = start()
ash.deafen()
creating = ThreadPoolExecutor().submit(run, 'disk create db --size 8M --host ash')
await_('the record', lambda: show('db'))
if not IS_CONTROL:
    ash.kill()
    controller.kill()
    controller.boot()
    ash.boot()
ash.mend()
await_('the end of the roll call', lambda: IS_CONTROL or 'copy_missing' in alerts())
given_up = time.time()
done = creating.result()
told = f'it exits {done.returncode} after {time.time() - given_up:.0f} s more: {done.said}'
if IS_CONTROL:
    verdict(done.returncode != 0, told, told)
is_told = done.returncode == 1 and 'disk delete db' in done.said
if is_told:
    tw('disk delete db')
    tw('disk create db --size 8M --host ash')
verdict(not is_told, told, told)
