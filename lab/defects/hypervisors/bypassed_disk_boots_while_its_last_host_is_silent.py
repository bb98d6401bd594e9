"""An adopted VM is migrated with plain `virsh migrate --live`, which leaves its stored definition on the old host. On the new host it gets an external snapshot, runs
on for 15 s, and is shut off. The libvirt service there then stops, and the VM is started on its old host. docs/libvirt.md says that a start fails if the VM was last on a host
whose libvirt service does not report. It must not boot from the disk that lacks its latest writes.

    control   the service keeps running"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
vm, _ = domain(NAME, 'ash', ['raw']); must(f'vm adopt {NAME} --host ash --wait')
shell('ash', f'virsh migrate --live {NAME} qemu+ssh://birch/system')
await_('the disk', lambda: must(f'vm show {NAME}')['disk_hosts'] == ['birch']); time.sleep(3)
shell('birch', f'virsh snapshot-create-as {NAME} nightly --disk-only --no-metadata --diskspec vda,file=/srv/images/{NAME}.overlay')
time.sleep(15); shell('birch', f'virsh destroy {NAME}'); synced = last_synced(vm); time.sleep(5)
if not IS_CONTROL: shell('birch', 'systemctl stop tidewater-libvirt'); time.sleep(15)
if has_started := attempt('ash', f'virsh start {NAME}'): await_('the boot', lambda: len(found(vm)) > 1); shell('ash', f'virsh destroy {NAME}')
calm()
state = f'the start succeeds: {has_started}. The guest had synced version {synced}, and its boots found {found(vm)}'
verdict(has_started and found(vm)[1] < synced, state, state)
