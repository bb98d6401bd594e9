"""ash loses power, and its disk is deleted with --force within the next 5 s. The controller restarts while the command waits. The command exits 0.

When ash returns, after more than 10 s, it deletes the image, and no `copy_kept` fires. P100 says that the owner of a disk that is deleted while its host is down is kept.
With the argument `soon` the controller stays up, and ash is back after 3 s, with the same result. In the control, the controller stays up and ash returns late."""
import sys

from rigs.probe_rig import *

ash, birch = fleet('ash birch'); ctl = machines['ctl']; make('a', ash); ash.power_off(); answers = []; command = background(lambda: answers.append(ask('disk delete a --force'))); time.sleep(2)
if 'soon' not in sys.argv:
    if 'control' not in sys.argv: ctl.kill()
    time.sleep(9); ctl.start()
ash.power_on(); command.join(); assert until(lambda: is_up(ash)); time.sleep(4)
leave(0, f'ok: the image is still there: {kinds()}') if images(ash) else leave(1, f'DEFECT: the command exited {answers[0].code}, and the image is gone. Alerts: {kinds()}')
