"""A domain keeps qcow2 on the NBD export that `disk attach` prints, so its live migration is refused with the advice to shut it down. It is shut down, and moved.
docs/libvirt.md says that such a VM moves while it is shut off.

    control   the disk is raw"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
must(f'disk create {NAME} --size 80M --host ash --vm {NAME}')
form = 'raw' if IS_CONTROL else 'qcow2'
disk = nbd_disk(NAME, 'ash').replace("type='raw'", f"type='{form}'")
shell('ash', f'mkfs.ext4 -qF -b 4096 /tmp/plain 64M; qemu-img convert -f raw -O {form} /tmp/plain /tmp/image')
shell('ash', f'qemu-img convert -n -f raw -O raw /tmp/image "{nbd_uri(NAME, "ash")}"; rm /tmp/plain /tmp/image')
vm = boot(NAME, 'ash', disk)
shell('ash', f'virsh destroy {NAME}'); time.sleep(3)
answer = command(f'vm move {NAME} --to birch --wait', seconds=90)
if answer.code: verdict(True, f'`vm move` exits {answer.code} for a VM that is shut off: {answer.errors.strip()[-400:]}', '')
await_('the start', lambda: attempt('birch', f'virsh start {NAME}'))
verdict(not vm.writes(), 'the VM does not write on its new host', 'the VM has moved, and writes')
