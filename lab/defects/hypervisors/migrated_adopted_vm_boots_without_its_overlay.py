"""An adopted VM is migrated with plain `virsh migrate --live`, which leaves its stored definition on the old host. On the new host it gets an external snapshot, runs
on for 15 s, and is shut off. Nothing fails. docs/adoption.md says that the hook refuses to boot it from the disk that lacks its latest writes.

    control   the migration has `--persistent`"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
vm, _ = domain(NAME, 'ash', ['raw']); must(f'vm adopt {NAME} --host ash --wait')
shell('ash', f'virsh migrate --live {"--persistent" * IS_CONTROL} {NAME} qemu+ssh://birch/system')
await_('the disk', lambda: must(f'vm show {NAME}')['disk_hosts'] == ['birch']); time.sleep(3)
shell('birch', f'virsh snapshot-create-as {NAME} nightly --disk-only --no-metadata --diskspec vda,file=/srv/images/{NAME}.overlay')
time.sleep(15); error = must(f'vm show {NAME}')['machine']['error']
shell('birch', f'virsh destroy {NAME}'); synced = last_synced(vm); time.sleep(3)
if has_started := attempt('ash', f'virsh start {NAME}'): await_('the boot', lambda: len(found(vm)) > 1)
state = f'`vm show` had the error {error!r}, and the start succeeds: {has_started}. The guest had synced version {synced}, and its boots found {found(vm)}'
verdict(has_started and found(vm)[1] < synced, state, state)
