"""The drive under the embedded store stops answering. A command that changes anything then never ends, /healthz goes on answering 200, and no alert fires.

P118 and the runbook say that it fails within 5 s if the store cannot be written. In the control the drive returns errors instead, and /healthz fails."""
import sys

from rigs.probe_rig import *

ash, = fleet('ash'); make('a', ash); drive = machines['ctl'].drives[0]; drive['cut' if 'control' in sys.argv else 'hung'] = 1; answers = []
command = background(lambda: answers.append(ask('host cordon ash'))); began = now(); has_failed = until(lambda: call('GET', '/healthz')[0] != 200, 40); seconds = now() - began
if has_failed and seconds < 8: leave(0, f'ok: /healthz failed after {seconds:.1f} s')
command.join(); assert answers[0].code != 0
leave(1, f'DEFECT: /healthz has passed for {seconds:.0f} s. After 60 s the command has {"not ended" if answers[0].code is None else answers[0]}. `alerts` gives {ask("alerts")}')
