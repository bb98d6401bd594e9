"""A VM with a large and a small disk is restored. The small one has been sent when the host's agent restarts. The large one is sent again
and is served. The command then exits 1, and leaves both: one disk served, and one that is being filled for ever. The same command is refused from then on.

docs/archives.md: "A restore that fails deletes its disks." With `control`, the agent does not restart."""
from rigs.archive_rig import *

ash = Host('ash'); start(); s3 = S3(); place = new_archive(url='s3://vault/prod')
tw('disk create data --size 64M --vm shop'); put(ash, 'data', os.urandom(32 * MIB))
tw('disk create root --size 8M --vm shop'); put(ash, 'root', b'root' * 1024)
tw(f'archive push {place} --vm shop')
for it in 'data', 'root': tw(f'disk delete {it} --force')
# The store is slow with the large objects, so the small disk is done first.
released = threading.Event(); s3.before = lambda method, name: len(s3.objects.get(name, '')) > MIB and released.wait()
restore = begin(f'archive restore {place} --vm shop'); await_('the disks', lambda: len(disks()) == 2); time.sleep(3)
if not IS_CONTROL: ash.stop(); ash.boot(); time.sleep(2)
released.set(); code = restore.wait(150); time.sleep(5)
left = disks(); say('exit', code, log('command').splitlines()[-1], left)
if code: say('again:', run(f'archive restore {place} --vm shop').said)
verdict(left != ({} if code else {'data': 'served', 'root': 'served'}), f'the restore exits {code} and leaves {left}', f'the restore exits {code} and leaves {left}')
