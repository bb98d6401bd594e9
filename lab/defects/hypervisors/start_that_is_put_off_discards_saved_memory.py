"""A VM saves its memory with `virsh managedsave`, as libvirt-guests has it do before a reboot. It is started while its host's agent is down, as just after that reboot.
docs/libvirt.md says that such a start fails, and can be tried again. Once the agent is back, the guest must go on from its saved memory.

    reboot    the host really reboots while the registry has no majority, and libvirt starts the domain because it is marked for autostart
    control   the VM is started only once the agent is back"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, re.S)[0].replace('web.sock', f'{NAME}.sock'))
if 'reboot' in sys.argv:
    shell('ash', f'virsh autostart {NAME}; virsh managedsave {NAME}; sync -f /srv'); said = 'nothing'
    for host in 'birch', 'cedar': shell(host, 'systemctl stop etcd')
    reset('ash'); time.sleep(25)
else:
    shell('ash', f'virsh managedsave {NAME}; systemctl stop tidewater-agent'); time.sleep(6)
    said = 'nothing' if IS_CONTROL else shell('ash', f'virsh start {NAME} 2>&1 && echo exit 0 || echo exit 1').replace('\n', ' ')
is_saved, is_running = bool(vm.hosts('--all --with-managed-save', ['ash'])), bool(vm.hosts('', ['ash']))
for host in HOSTS: shell(host, 'systemctl start --no-block etcd')
calm(); await_('the start', lambda: vm.hosts() or attempt('ash', f'virsh start {NAME}') and vm.hosts()); assert vm.writes()
state = f'the early start said {said!r}. The VM then ran: {is_running}, and still had its saved memory: {is_saved}. It has booted {vm.boots()} times'
verdict(vm.boots() > 1, state, state)
