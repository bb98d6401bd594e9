"""A guest uses `follow/db` through cedar, and is idle while ash is evacuated. The only controller runs on ash. `host wait ash --safe`
exits 0, although the guest's forwarded session is still open to ash and cedar has not heard of the new owner. ash is powered off.
The guest's next write hangs until a controller returns, although its own host and the disk's owner are both up.
The control, with the argument `busy`, writes once after the move, and is not disturbed."""
from rigs.controllers import *
start('ash birch cedar')
tw('host cordon cedar'); tw('disk create db --size 16M --host ash')
guest = conn('cedar', 'follow/db'); guest.pwrite(b'x' * 4096, 0)
tw('evacuate --host ash --wait'); time.sleep(5)
if sys.argv[1:] == ['busy']: guest.pwrite(b'x' * 4096, 0)
if run('host wait ash --safe', timeout=20).returncode != 0: verdict(False, '', 'ash is not called safe')
kill_host('ash'); kill(controllers[0])
began, cookie = time.time(), guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), 0)
def is_answered(): guest.poll(50); return guest.aio_command_completed(cookie)
was_answered = until(is_answered, 35)
if not was_answered: controller(); until(is_answered, 30); print(f'the write was answered after {time.time() - began:.1f} s, once the controller was back')
verdict(not was_answered, "a guest's write hung for 35 s after a host that was called safe had been powered off", 'the guest kept running')
