"""A VM is shut off on ash. An operator moves it with `virsh migrate --offline --persistent --undefinesource`, and starts it on birch at once.
Both commands exit 0. docs/libvirt.md says that the start of a VM that is shut off succeeds, so the VM must then run on birch.

    control   the operator waits for 5 s between the two commands"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.S)[0].replace('web.sock', f'{NAME}.sock'))
shell('ash', f'virsh destroy {NAME}'); await_('the stop', lambda: must(f'vm show {NAME}')['machine']['state'] == 'shut_off'); time.sleep(2); count = len(vm.synced())
is_started = attempt('ash', f'virsh migrate --offline --persistent --undefinesource {NAME} qemu+ssh://birch/system; sleep {5 * IS_CONTROL}; virsh -c qemu+ssh://birch/system start {NAME}')
eventually(lambda: len(vm.synced()) > count + 30 or not vm.hosts(), 60); time.sleep(3)
state = f'the commands exit 0: {is_started}. The VM runs on {vm.hosts()}, is defined on {vm.hosts("--all")}, and has synced {len(vm.synced()) - count} files. Its error: {must(f"vm show {NAME}")["machine"]["error"]}'
is_defective = vm.hosts() != ['birch']; attempt('birch', f'virsh destroy {NAME}')
verdict(is_defective, state, state)
