"""An owner loses power just after a write, and comes back while the link to its asynchronous standby is down. Both hosts reach the controller. The
owner does not serve until it has read that standby, and no alert gives a command that ends the wait. With the argument `control`, the link works."""
import os, sys
from rigs.sites import *
ash, birch, cedar = Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('cedar', 'controller')
start_all(); create(ash); protect(birch, '')
guest = ash.connect(); time.sleep(6); guest.pwrite(bytes([NEW]) * 4096, 4096)
assert until(lambda: birch.read(1) == NEW, 5)
ash.cut_power()
if 'control' not in sys.argv: cut(ash, birch)
ash.start()
if until(lambda: ash.read() == OLD, 15): verdict(False, '', 'the disk did not wait')
commands = re.findall('`tidewater ([^`]*)`', ' '.join(alert['message'] for alert in tw('alerts')))
for command in commands: run(command)
verdict(not until(lambda: ash.read() == OLD, 15), f'the disk is down, and the alerts {alerts()} give no command that helps', f'{commands} ended the wait')
