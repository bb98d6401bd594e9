"""An agent's directory is a bind mount from a file system that also holds a database, on a drive with a volatile cache. That must raise
`drive_shared` (docs/hosts.md). The search for neighbours ends at the mount point. In `control` the agent is given the directory's own path."""
import sys

from rigs.sites import *

del ENV['TIDEWATER_ACCEPT_SHARED_DRIVE']
class Bound(Machine):
    def command(self, role: str) -> list[str]:
        return [word if 'control' in sys.argv else word.replace(f'{self.dir}/agent', f'{ROOT}/bound') for word in super().command(role)]

Machine('birch', 'controller'); ash = Bound('ash', 'agent')
sh(f'mkdir {ash.dir}/agent {ash.dir}/database {ROOT}/bound; mount --bind {ash.dir}/agent {ROOT}/bound')
try: start_all(); is_told = until(lambda: 'drive_shared' in alerts(), 15)
finally: sh(f'umount -l {ROOT}/bound')
verdict(not is_told, 'the shared drive raises no alert', 'the shared drive raises its alert')
