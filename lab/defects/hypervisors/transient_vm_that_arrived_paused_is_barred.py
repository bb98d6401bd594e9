"""A paused VM on vhost-user migrates to birch, where it has no stored definition. It is saved there with `virsh save`, restored and resumed.
Nothing else touches its disk, so it must carry on.

    control   the migration stores the definition on birch"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.S)[0].replace('web.sock', f'{NAME}.sock'))
shell('ash', f'virsh suspend {NAME}; virsh migrate --live {"--persistent" * IS_CONTROL} --undefinesource {NAME} qemu+ssh://birch/system')
await_('the disk', lambda: (it := must(f'vm show {NAME}'))['disk_hosts'] == ['birch'] and not it['moving'])
shell('birch', f'virsh save {NAME} /tmp/{NAME}.memory; sleep 5; virsh restore /tmp/{NAME}.memory; virsh resume {NAME}')
count = len(vm.synced()); eventually(lambda: len(vm.synced()) > count + 6 or 'FAILED' in vm.console(), 40)
writes = len(vm.synced()) > count + 6; attempt('birch', f'virsh destroy {NAME}; rm /tmp/{NAME}.memory')
verdict(not writes, f'the restored VM does not write. It says {vm.console().splitlines()[-1:]}', 'the restored VM writes')
