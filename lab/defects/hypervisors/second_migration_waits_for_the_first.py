"""A VM migrates from ash to birch with `virsh migrate --live`, and on to cedar at once. The second migration's hook waits for the verdict on the first.
That must not wait for the second migration in turn, which would then be refused after ten seconds.

    control   the operator waits for 5 s between the two"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.S)[0].replace('web.sock', f'{NAME}.sock'))
MIGRATE = f'migrate --live --persistent --undefinesource {NAME}'
attempt('birch', f'virsh -c qemu+ssh://ash/system {MIGRATE} qemu+ssh://birch/system; sleep {5 * IS_CONTROL}; virsh {MIGRATE} qemu+ssh://cedar/system')
writes, home = bool(vm.writes()), vm.home(); attempt(home, f'virsh destroy {NAME}')
state = f'the VM runs on {home}, and writes: {writes}'
verdict(home != 'cedar' or not writes, state, state)
