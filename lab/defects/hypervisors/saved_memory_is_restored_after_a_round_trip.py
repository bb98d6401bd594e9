"""A VM on vhost-user saves its memory on ash, and its definition moves to birch. It boots and writes there, migrates back, and is stopped.
docs/libvirt.md says that the old memory is refused, because the disk has since been attached elsewhere. The guest must not carry on from its old cache.
The memory is libvirt's managed save, which `virsh migrate --offline` leaves behind, so a plain `virsh start` restores it.
The guest is paused for its migration, and stands for one that does not write until that has ended.

    file      the memory goes to a file with `virsh save`, and the last step is `virsh restore`
    refusal   the restore must be refused, and it is not enough that its guest gets only errors
    control   the VM is stopped on birch, and comes back while it is shut off"""
from rigs.machines_rig import *
NAME, IS_FILE = f'db{os.getpid()}', 'file' in sys.argv
def is_settled(host): return (it := must(f'vm show {NAME}'))['disk_hosts'] == [host] and it['host'] == host and not it['moving']
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, flags=re.S)[0].replace('web.sock', f'{NAME}.sock'))
shell('ash', f'virsh save {NAME} /tmp/{NAME}.memory' if IS_FILE else f'virsh managedsave {NAME}'); saved = last_synced(vm); time.sleep(3)
shell('ash', f'virsh migrate --offline --persistent --undefinesource {NAME} qemu+ssh://birch/system')
await_('the move', lambda: must(f'vm show {NAME}')['host'] == 'birch'); shell('birch', f'virsh start {NAME}')
await_('writes on birch', lambda: last_synced(vm) > saved + 40); await_('the disk', lambda: is_settled('birch'))
if IS_CONTROL: shell('birch', f'virsh destroy {NAME}'); time.sleep(3)
else: shell('birch', f'virsh suspend {NAME}')
must(f'vm move {NAME} --to ash --wait')
if not IS_CONTROL: shell('ash', f'virsh resume {NAME}'); await_('writes on ash', vm.writes); shell('ash', f'virsh destroy {NAME}')
time.sleep(3); last, count, boots = last_synced(vm), len(vm.synced()), vm.boots()
attempt('ash', f'virsh restore /tmp/{NAME}.memory' if IS_FILE else f'virsh start {NAME}'); time.sleep(10)
is_restored, later = bool(vm.hosts()) and vm.boots() == boots, [int(version) for _, version in vm.synced()[count:]]
attempt('ash', f'virsh destroy {NAME}')
check = shell('ash', f'e2fsck -fn {must(f"disk show {NAME}")["copies"][0]["path"]} 2>&1 | tail -n 12 || true') if is_restored else ''
print(check, *re.findall(r'.*(?:FAILED|EXT4-fs error).*', vm.console())[:3], sep='\n')
state = f'the memory was saved at version {saved}, and the VM has since synced {last}. The memory is restored: {is_restored}. The guest then syncs {later[:1]} to {later[-1:]}'
verdict(is_restored if 'refusal' in sys.argv else later and later[0] <= last, state, state)
