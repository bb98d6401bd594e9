"""An operator makes the folder `prod` in the store's console, which stores an empty object called `prod/`, and runs `archive init s3://vault/prod`.
It is refused as not empty, because the new key cannot be read. With a key that exists, it advises `archive init`.

archives.md: `init` makes an archive. A message that names the object in the way would be right too. With `control`, no folder was made."""
from rigs.bucket_rig import *

s3 = S3()
if not IS_CONTROL: s3.objects['prod/'] = b''
new = tell(f'archive init s3://vault/prod --key {ROOT}/key')
if new.returncode: Path(ROOT, 'key').write_text('1' * 64)
old = tell(f'archive init s3://vault/prod --key {ROOT}/key')
verdict((new.returncode and 'cannot read the key' in new.said) or (old.returncode and 'archive init' in old.said), '`init` refuses an empty folder, and blames the key or advises `init`', 'the archive is made, or the cause is named')
