"""The previous release runs two hosts. `ash` keeps its disks beside the controller's store, on a drive with a volatile cache. No alert may hold up
the steps of the upgrade. Then one must name `ash`, and `upgrade finish` must be refused until that drive's cache has been turned off."""

from rigs.releases import previous_binary
from rigs.sites import *


class Upgraded(Machine):
    binary = previous_binary()
    def command(self, role: str) -> list[str]: return [self.binary, *super().command(role)[1:]]
def firing() -> list[tuple[str, str]]: return [(it['kind'], it['host']) for it in tw('alerts')]

ash, birch = Upgraded('ash', 'controller agent'), Upgraded('birch', 'agent'); start_all()
del ENV['TIDEWATER_ACCEPT_SHARED_DRIVE']  # The last release would raise the alert too.
for machine, role in (ash, 'controller'), (ash, 'agent'), (birch, 'agent'):
    if not until(lambda: not firing(), 15): verdict(True, f'{firing()} holds the upgrade up', '')
    machine.kill(role); machine.binary = BIN; machine.start(role)
    assert until(lambda host=machine.name, role=role: role != 'agent' or any(it['name'] == host and it['version'] > 12 for it in tw('upgrade status')['hosts']), 30)
is_told = until(lambda: firing() == [('drive_shared', 'ash')], 15); finish = run('upgrade finish'); print(finish.stderr)
if not is_told or finish.returncode != 1: verdict(True, f'the alerts are {firing()}, and `upgrade finish` exits {finish.returncode}', '')
device = os.path.basename(sh(f'findmnt -no SOURCE {ash.dir}').strip())
cache = f'/sys/block/{device}/queue/write_cache'
try:
    sh(f'echo write through >{cache}')
    is_over = until(lambda: not firing(), 30) and run('upgrade finish').returncode == 0
finally: sh(f'echo write back >{cache}')  # A loop device keeps that setting for its next user.
verdict(not is_over, f'without a cache the alerts are {firing()}', 'the upgrade was finished once the cache was off')
