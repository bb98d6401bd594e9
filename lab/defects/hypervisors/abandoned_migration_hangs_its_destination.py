"""birch takes some seconds to start a hypervisor, here because of a hook of the operator's own. Meanwhile `virsh migrate` is killed. The VM must
go on where it is, birch must be left without its domain, and the next migration must succeed.

    control   birch has no such hook"""
import os
import re

from rigs.machines_rig import (
    IS_CONTROL,
    TEMPLATE,
    attempt,
    await_,
    boot,
    eventually,
    formatted_disk,
    must,
    put,
    shell,
    verdict,
)

NAME = f'db{os.getpid()}'
MIGRATE = f'virsh migrate --live --persistent --undefinesource {NAME} qemu+ssh://birch/system'
HOOK = f'#!/bin/sh\nif [ "$1 $2" = "{NAME} start" ]; then touch /run/{NAME}; sleep {0 if IS_CONTROL else 5}; fi\n'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.DOTALL)[0].replace('web.sock', f'{NAME}.sock'))
shell('birch', f'install {put(NAME + ".sh", HOOK)} /etc/libvirt/hooks/qemu.d/{NAME}')
pid = shell('ash', f'{MIGRATE} --bandwidth 1 >/dev/null 2>&1 & echo $!')
await_('the start on birch', lambda: shell('birch', f'ls /run/{NAME}'))
shell('ash', f'kill -KILL {pid}')
shell('birch', f'rm /etc/libvirt/hooks/qemu.d/{NAME}')
has_ended = eventually(lambda: not must(f'vm show {NAME}')['machine']['migrating_to'] and vm.hosts('') == ['ash'], 60)
if not has_ended:
    verdict(True, f'a minute later the VM is active on {vm.hosts("")}, and birch says: ' + shell('birch', f'tail -n 1 /var/log/libvirt/qemu/{NAME}.log')[-120:], '')
verdict(not (attempt('ash', MIGRATE) and vm.writes()), 'the next migration fails', 'birch has given the domain up, and the next migration succeeds')
