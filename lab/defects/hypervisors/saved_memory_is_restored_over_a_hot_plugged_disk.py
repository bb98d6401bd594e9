"""A disk is plugged into a running VM over NBD with plain `virsh attach-device`, which leaves the stored definition alone. The VM saves its memory.
The disk is then detached, written on another host, and attached to the VM's host again. docs/libvirt.md says that the restore is refused.
The guest has a file system of that disk mounted, and must not write from its old cache.

    file      the disk is in the stored definition too, the memory goes to a file with `virsh save`, and the VM is booted and stopped once before `virsh restore`
    control   the disk is in the stored definition too"""
from rigs.machines_rig import *
NAME, DATA = f'db{os.getpid()}', f'data{os.getpid()}'
IS_FILE = 'file' in sys.argv
for disk in NAME, DATA: formatted_disk(disk, 'ash', NAME)
vm = boot(NAME, 'ash', nbd_disk(NAME, 'ash'))
shell('ash', f'virsh attach-device {NAME} {put("data.xml", nbd_disk(DATA, "ash", "vdb"))}' + ' --live --config' * (IS_CONTROL or IS_FILE))
shell('ash', f'virsh reset {NAME}')  # The guest mounts disks only as it boots.
await_('the second disk', lambda: 'synced vdb 5' in vm.console()); time.sleep(4)
shell('ash', f'virsh save {NAME} /tmp/{NAME}.memory' if IS_FILE else f'virsh managedsave {NAME}'); synced = last_synced(vm, 'vdb')
must(f'disk detach {DATA} --host ash')
shell('birch', f'qemu-io -f raw -c "write -P 7 0 64M" -c flush "{nbd_uri(DATA, "birch")}"')
must(f'disk detach {DATA} --host birch'); must(f'disk attach {DATA} --host ash')
if IS_FILE: time.sleep(3); await_('a boot', lambda: attempt('ash', f'virsh start --paused {NAME}')); time.sleep(3); shell('ash', f'virsh destroy {NAME}')
attempt('ash', f'virsh restore /tmp/{NAME}.memory; rm /tmp/{NAME}.memory' if IS_FILE else f'virsh start {NAME}'); time.sleep(8); is_restored = bool(vm.hosts())
changed = int(shell('ash', f'tr -d "\\007" <{must(f"disk show {DATA}")["copies"][0]["path"]} | wc -c'))
state = f'the memory is restored: {is_restored}. The guest has synced {last_synced(vm, "vdb") - synced} more files, and has overwritten {changed} bytes that were flushed meanwhile'
verdict(changed, state, state)
