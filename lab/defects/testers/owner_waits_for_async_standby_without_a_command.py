"""An owner that cannot reach its async standby loses power just after a write. Both hosts reach the controller. The disk then waits for that
standby, so it must say so, and an alert must give a command that ends the wait (P80, P43). With `control` the hosts reach each other."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from sites import *
ctl, ash, birch = Machine('ctl', 'controller'), Machine('ash', 'agent'), Machine('birch', 'agent')
start_all(); create(ash); protect(birch, '')
if 'control' not in sys.argv: cut(ash, birch)
h = ash.connect(); h.pwrite(bytes([NEW]) * 4096, 8192); time.sleep(0.3)
ash.cut_power(); ash.start()
is_served = until(lambda: ash.read(wait=1) == OLD, 35)
messages = [alert['message'] for alert in tw('alerts')]
is_explained = tw('disk show db')['waiting'] and any('tidewater ' in message for message in messages)
verdict(not is_served and not is_explained, f'the disk is down, is not shown as waiting, and no alert gives a command: {messages}', 'the disk serves, or says how its wait ends')
