"""One machine has a disk's owner and the leading controller, and dies. The lag passes 5 s at most 5 s later, so `standby_lag` is due
within 7 s. Another controller leads after about 3 s, and learns the lag from the standby's host at once. But it raises no alert until
it has listened for 5 s, because the owner has not reported. The control, in which only the owner dies, is in time."""
from rigs.controllers import *
import urllib.request
start_on_etcd('ash birch cedar')
for name, host in ('control', 'cedar'), ('db', 'ash'): tw(f'disk create {name} --size 16M --host {host}'); tw(f'standby add {name} --to birch')
current('control', 'db'); time.sleep(6)
def seconds_until_alert(name, *victims):
    for victim in victims: victim.kill()
    began = time.time()
    assert until(lambda: any(a[:2] == ('standby_lag', name) for a in alerts()), 30, 0.1), 'there was no alert at all'
    return time.time() - began
control = seconds_until_alert('control', agents['cedar']['p'])
seconds = seconds_until_alert('db', agents['ash']['p'], controllers[leader()])
print(f'the alert came {control:.1f} s after the owner alone died, and {seconds:.1f} s after the owner and the leader died')
assert control < 7, 'the machine is too busy'
verdict(seconds > 7, f'standby_lag fired at least {seconds - 5:.1f} s after the lag had passed 5 s', 'the alert was in time')
