"""A VM migrates with `virsh migrate --live --persistent`, which leaves its definition on the source, and saves its memory on the new host at once.
Nothing else touches its disk. It must be restored there, and its migration must not be called a failure.

    control   the operator waits for 5 s before the save"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.S)[0].replace('web.sock', f'{NAME}.sock'))
shell('birch', f'virsh -c qemu+ssh://ash/system migrate --live --persistent {NAME} qemu+ssh://birch/system; sleep {5 * IS_CONTROL}; virsh managedsave {NAME}')
await_('the verdict', lambda: not must(f'vm show {NAME}')['machine']['migrating_to']); shown = must(f'vm show {NAME}')
goes_on = bool(attempt('birch', f'virsh start {NAME}') and vm.writes()) and vm.boots() == 1; attempt('birch', f'virsh destroy {NAME}')
state = f'the VM is shown on {shown["host"]}, with the error {shown["machine"]["error"]}. It goes on from its saved memory: {goes_on}'
verdict(not goes_on, state, state)
