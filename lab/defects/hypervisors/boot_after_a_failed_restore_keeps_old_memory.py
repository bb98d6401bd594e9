"""A VM on vhost-user saves its memory on ash, is restored paused, and migrates to birch. There it is saved again, and its restore fails before the hook's second call, because another hook refuses it. So the VM is booted,
and writes. It migrates back, and is stopped. The memory from ash is then restored, and its guest must not carry on from its old cache (as in review 645).
The guest is paused for its migration, and stands for one that does not write until that has ended.

    soon      the boot follows the failed restore at once
    resumed   the VM is simply resumed on birch, and is neither saved nor booted there
    control   nobody tries the restore on birch"""
from rigs.machines_rig import *
NAME, HOOK = f'db{os.getpid()}', '/etc/libvirt/hooks/qemu.d/zz-refuse'
MEMORY = f'{SHARED}/{NAME}.memory'
def is_settled(host): return (it := must(f'vm show {NAME}'))['disk_hosts'] == [host] and it['host'] == host and not it['moving']
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.S)[0].replace('web.sock', f'{NAME}.sock'))
shell('ash', f'virsh save {NAME} {MEMORY}'); saved = last_synced(vm); time.sleep(3)
shell('ash', f'virsh restore --paused {MEMORY}'); time.sleep(3)
must(f'vm move {NAME} --to birch --wait'); await_('the disk', lambda: is_settled('birch'))
if 'resumed' in sys.argv: shell('birch', f'virsh resume {NAME}')
else:
    shell('birch', f'virsh save {NAME} {MEMORY}2'); time.sleep(3)
    script = put(f'{NAME}.hook', f'#!/bin/sh\n[ "$1 $2" != "{NAME} restore" ]\n')
    shell('birch', f'install -D {script} {HOOK}')
    restore = f'virsh restore {MEMORY}2'
    if not IS_CONTROL and 'soon' not in sys.argv: assert not attempt('birch', restore)
    time.sleep(5); shell('birch', f'{restore} || ' * ('soon' in sys.argv) + f'virsh start {NAME}; rm {HOOK}')
await_('writes on birch', lambda: last_synced(vm) > saved + 40); await_('the disk', lambda: is_settled('birch'))
shell('birch', f'virsh suspend {NAME}'); must(f'vm move {NAME} --to ash --wait')
shell('ash', f'virsh resume {NAME}'); await_('writes on ash', vm.writes); shell('ash', f'virsh destroy {NAME}')
time.sleep(3); last, count = last_synced(vm), len(vm.synced())
attempt('ash', f'virsh restore {MEMORY}'); time.sleep(10)
later = [int(version) for _, version in vm.synced()[count:]]
attempt('ash', f'virsh destroy {NAME}; rm -f {MEMORY} {MEMORY}2')
state = f'the memory was saved at version {saved}, and the VM has since synced {last}. The restored guest then syncs {later[:1]} to {later[-1:]}'
verdict(later and later[0] <= last, state, state)
