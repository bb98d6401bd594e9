"""The owner of db has a bad sector, which `disk verify` has found. Its sync standby is current, and has that block. An evacuation of the owner's host would otherwise promote
that standby, but now copies the owner to a third host, which cannot succeed. The dry run exits 0, and for a minute the disk is not listed as blocked.
Right: the evacuation hands the disk to its standby, or the dry run says that it is blocked. With `control` there is no bad sector. With `unnoticed` nothing has found it yet."""
from rigs.bad_sector_rig import *

is_foreseen = say('evacuate --host ash --dry-run').returncode == 1
has_left = not is_foreseen and say('evacuate --host ash --wait', 60).returncode == 0
say('disk show db'); say('alerts')
verdict(not has_left and not is_foreseen, 'db cannot leave its failing drive, although its standby is current and the dry run has passed', 'db has left, or was said to be blocked')
