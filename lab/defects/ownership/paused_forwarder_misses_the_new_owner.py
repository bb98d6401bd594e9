"""A guest uses `follow/db` through cedar, whose agent is paused while ash is evacuated. The only controller runs on ash. ash ends cedar's session
unheard, and `host wait ash --safe` exits 0. ash is powered off, and cedar goes on. It knows no other owner, so the guest's next write hangs until
a controller returns. With the argument `control`, cedar goes on before ash is powered off. With `unreported`, cedar's reports are held up from just before the guest connects."""
import signal
from rigs.controllers import *
if 'unreported' in sys.argv:
    from rigs.relay import Relay
    start('ash birch'); relay = Relay(IP, 7400); agent('cedar', '--reserve', '8M', '--controller', relay.address); hosts_up('cedar')
else: start('ash birch cedar')
tw('host cordon cedar'); tw('disk create db --size 16M --host ash')
if 'unreported' in sys.argv: relay.holds = lambda number, is_towards_server, data: is_towards_server and b'"db"' in data
guest = conn('cedar', 'follow/db'); guest.pwrite(b'x' * 4096, 0)
cedar = agents['cedar']['p']; cedar.send_signal(signal.SIGSTOP); time.sleep(3)
tw('evacuate --host ash --wait')
is_safe = until(lambda: next(host for host in tw('host list') if host['name'] == 'ash')['safe_to_power_off'], 15, 0.2)
if not is_safe: cedar.send_signal(signal.SIGCONT); verdict(False, '', 'ash is not called safe')
assert run('host wait ash --safe', timeout=20).returncode == 0
if 'control' in sys.argv: cedar.send_signal(signal.SIGCONT); time.sleep(3)
kill_host('ash'); kill(controllers[0]); cedar.send_signal(signal.SIGCONT)
cookie = guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), 0)
def is_answered(): guest.poll(50); return guest.aio_command_completed(cookie)
verdict(not until(is_answered, 15), "a guest's write hung after a host that was called safe had been powered off", 'the guest kept running')
