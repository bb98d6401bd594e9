"""One disk of a protected VM is promoted to birch, which has the standbys, and birch is then evacuated. The evacuation rightly waits, because birch has the VM's
last common point. Its agent is now paused for six seconds. The other disk's new standby takes over at once, and `vm recover` is refused from then on.

It would be right to wait until birch has been down for the whole of --replace-standby-after, as protection.md says (P38, P47). The control leaves the pause out."""
import sys

from rigs.probe_rig import *

ash, birch, *_ = fleet('ash birch cedar elm')
for name in 'ab': make(name, ash, 1, flags='--vm web')
tw('vm protect web --to birch'); assert until(lambda: is_current('a') and is_current('b'))
tw('standby promote a'); tw('evacuate --host birch'); time.sleep(10); tw('vm recover web --as before')
for name in 'ab': tw(f'disk delete before-{name} --force')
if 'control' not in sys.argv: birch.signal(signal.SIGSTOP)
time.sleep(6); birch.signal(signal.SIGCONT); assert until(lambda: is_up(birch)); time.sleep(3); say(copies('a'), copies('b')); answer = ask('vm recover web --as new')
leave(0, 'ok: the VM was recovered') if answer.code == 0 else leave(1, f'DEFECT: every host is up, but `vm recover` gives {answer}')
