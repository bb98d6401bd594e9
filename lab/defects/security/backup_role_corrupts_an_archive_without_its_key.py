"""A certificate of the role `backup`, without the archive's key or bucket, makes every later point of an archive restore wrong data (P260, P264, and archives.md: nobody can "forge" a point).

A push takes its base by name alone. The holder abandons that backup, and begins and ends one with the same name. The next push exits 0 but leaves out all that the guest wrote
in between, `archive verify` finds nothing, and the restored disk has a later write without an earlier flushed one. Right: the push notices that its base is another, and reads everything.
With `control` the holder only abandons the base."""
from rigs.role_rig import *

secure_host('ash'); secure_controller(); tw('disk create db --host ash --size 8M'); guest = open_export('operator', 'ash', 'follow/db')
def write(byte, block): guest.pwrite(byte * 4096, block * 4096); guest.flush()
archive, other = f'file://{ROOT}/archive --key key', f'--tls {issue("backup", "another", "another")}'
tw(f'archive init {archive}'); write(b'a', 0); tw(f'archive push {archive} db --tls {ROOT}/backup'); write(b'b', 0)
base = tw(f'backup list db {other}')[0]['name']; say(f'backup end db --name {base} --abandon {other}')
if not IS_CONTROL: say(f'backup begin db --name {base} {other}'); say(f'backup end db --name {base} {other}')
write(b'c', 1); time.sleep(1); pushed = say(f'archive push {archive} db --tls {ROOT}/backup'); verified = say(f'archive verify {archive}')
tw(f'archive restore {archive} db --as restored --host ash'); data = open_export('operator', 'ash', 'follow/restored').pread(8192, 0); found = bytes([data[0], data[4096]])
verdict(pushed.returncode == 0 and found != b'bc', f'the push exits 0 and the verification {verified.returncode}, but the point has {found}, and the disk {b"bc"}', f'the point has {found}')
