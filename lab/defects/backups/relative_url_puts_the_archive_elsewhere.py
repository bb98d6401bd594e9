"""An operator stands in the mount point of a backup drive, and types `archive init file:./DIRECTORY`. The path is taken from the root directory, which is made there without a word.
Backups then succeed, and none is on that drive.

P84: exit 0 means done. A refusal would be right too. With `control`, the URL is absolute. The path here is chosen so that its wrong reading stays among the story's own files."""
from rigs.bucket_rig import *

ash = Host('ash'); start(); tw('disk create db --size 8M'); put(ash, 'db', os.urandom(MIB))
drive_ = Path(ROOT, 'backup-drive'); drive_.mkdir(); path = f'.{ROOT}/nightly'; place = f'{f"file://{drive_}/{path}" if IS_CONTROL else f"file:{path}"} --key {ROOT}/key'
is_done = not any(tell(f'archive {it}', cwd=drive_).returncode for it in (f'init {place}', f'push {place} db'))
verdict(is_done and not any(it.is_file() for it in drive_.rglob('*')), 'both commands exit 0, and the archive is under the root directory and not under the current one', 'the archive is where it was asked for, or is refused')
