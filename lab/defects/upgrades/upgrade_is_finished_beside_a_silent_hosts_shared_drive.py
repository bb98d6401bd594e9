"""`ash` shares its drive, so `upgrade finish` is refused. Its agent then stops, and the controller restarts. The finish must still be refused.

Only a leader's memory holds what a host has reported of its drives, and no report counts as a drive that is not shared.
In `control` the controller does not restart."""
import sys

from rigs.releases import previous_binary
from rigs.sites import *

del ENV['TIDEWATER_ACCEPT_SHARED_DRIVE']
class Upgraded(Machine):
    binary = previous_binary()
    def command(self, role: str) -> list[str]: return [self.binary, *super().command(role)[1:]]

ash, birch = Upgraded('ash', 'controller agent'), Upgraded('birch', 'agent'); start_all()
for machine, role in (ash, 'controller'), (ash, 'agent'), (birch, 'agent'):
    machine.kill(role); machine.binary = BIN; machine.start(role); time.sleep(2)
assert until(lambda: 'drive_shared' in alerts()) and run('upgrade finish').returncode == 1
ash.kill('agent')
if 'control' not in sys.argv: ash.kill('controller'); ash.start('controller')
assert until(lambda: 'host_down' in alerts())
finish = run('upgrade finish'); print(finish.stderr)
ash.start('agent'); assert until(lambda: alerts() == ['drive_shared'])
verdict(finish.returncode == 0, 'the upgrade was finished beside a shared drive', 'the finish was refused')
