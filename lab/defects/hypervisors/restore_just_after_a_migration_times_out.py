"""A VM migrates with `virsh migrate --live`, and is saved and restored on its new host at once. The restore's hook waits for the verdict on the migration.
That must not wait for the restore in turn, which would then fail after ten seconds.

    control   the operator waits for 5 s before the restore"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.S)[0].replace('web.sock', f'{NAME}.sock'))
shell('birch', f'virsh -c qemu+ssh://ash/system migrate --live --persistent {NAME} qemu+ssh://birch/system; virsh managedsave {NAME}; sleep {5 * IS_CONTROL}; virsh start {NAME} || true')
is_restored = vm.hosts('') == ['birch']; attempt('birch', f'virsh destroy {NAME}')
verdict(not is_restored, 'the restore has failed', 'the VM is restored')
