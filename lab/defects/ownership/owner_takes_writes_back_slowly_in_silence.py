"""An owner loses power just after a burst of writes. Its asynchronous standby is in a rack with a low cap, which limits only what leaves that
rack. So the owner needs minutes to read the writes back. The disk is down meanwhile, and nothing says why or how to end the wait. With the
argument `control`, the rack has no cap."""
import os, sys
from rigs.sites import *
ash, birch, cedar = Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('cedar', 'controller')
start_all(); create(ash, '256M'); protect(birch, '')
if 'control' not in sys.argv: tw('rack set rbirch --uplink 200KB')
guest = ash.connect(); time.sleep(6)
for mib in range(1, 33): guest.pwrite(bytes([NEW]) * (1 << 20), mib << 20)
assert until(lambda: birch.read(32 * 256) == NEW, 10)
ash.cut_power(); ash.start()
if until(lambda: ash.read() == OLD, 25): verdict(False, '', 'the disk did not wait')
commands = re.findall('`tidewater ([^`]*)`', ' '.join(alert['message'] for alert in tw('alerts')))
for command in commands: run(command)
verdict(not until(lambda: ash.read() == OLD, 15), f'the disk is down, and the alerts {alerts()} give no command that helps', f'{commands} ended the wait')
