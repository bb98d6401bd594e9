"""A paused VM on vhost-user migrates to birch. There it is saved with `virsh save` and restored, several times, and is then resumed. Nothing else touches its
disk, so it must carry on. libvirt calls the hook twice for a restore. If a report that the domain is shut off comes between the two, the second is taken for a boot.

    slow      birch has another hook, which takes four seconds, and the VM is restored only three times
    control   the VM runs when it migrates"""
from rigs.machines_rig import *
NAME, IS_SLOW, HOOK = f'db{os.getpid()}', 'slow' in sys.argv, '/etc/libvirt/hooks/qemu.d/zz-slow'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.S)[0].replace('web.sock', f'{NAME}.sock'))
if IS_SLOW:
    script = put(f'{NAME}.hook', f'#!/bin/sh\n[ "$1 $2" != "{NAME} restore" ] || sleep 4\n')
    shell('birch', f'install -D {script} {HOOK}')
if not IS_CONTROL: shell('ash', f'virsh suspend {NAME}')
must(f'vm move {NAME} --to birch --wait')
for _ in range(3 if IS_SLOW else 25): shell('birch', f'virsh save {NAME} /tmp/{NAME}.memory; sleep 1; virsh restore /tmp/{NAME}.memory')
if not IS_CONTROL: shell('birch', f'virsh resume {NAME}')
count = len(vm.synced()); eventually(lambda: len(vm.synced()) > count + 6 or 'FAILED' in vm.console(), 40)
writes = len(vm.synced()) > count + 6; attempt('birch', f'virsh destroy {NAME}; rm -f {HOOK} /tmp/{NAME}.memory')
verdict(not writes, f'the restored VM does not write. It says {vm.console().splitlines()[-1:]}', 'the restored VM writes')
