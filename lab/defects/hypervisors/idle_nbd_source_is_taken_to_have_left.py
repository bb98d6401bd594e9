"""A VM on NBD is idle when its host's agent is restarted, so its QEMU does not reconnect. Some 40 s later it is moved with `vm move`, and it writes while its memory is being sent.
Nothing else fails. The guest must go on writing on its new host.

    control   the agent is not restarted"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', nbd_disk(NAME, 'ash'))
# The guest always writes, so it is made idle by stopping its processors.
shell('ash', f'virsh suspend {NAME}'); time.sleep(1)
if not IS_CONTROL: shell('ash', 'systemctl restart tidewater-agent')
time.sleep(40)
shell('ash', f'virsh migrate-setspeed {NAME} 4')
command(f'vm move {NAME} --to birch')
await_('the migration', lambda: 'Data processed' in shell('ash', f'virsh domjobinfo {NAME}')); time.sleep(4)
shell('ash', f'virsh qemu-monitor-command {NAME} --hmp cont'); assert vm.writes()
shell('ash', f'virsh migrate-setspeed {NAME} 10000')
answer = command(f'vm move {NAME} --to birch --wait', seconds=90)
attempt('birch', f'virsh resume {NAME}'); time.sleep(2); synced = last_synced(vm); time.sleep(10)
errors, shown = re.findall(r'^.*(?:FAILED|I/O error).*', vm.console(), re.M), must(f'disk show {NAME}')
state = (f'`vm move` exits {answer.code}, and the VM runs on {vm.hosts()}. It has synced {last_synced(vm) - synced} files in 10 s, and says {errors[:2]}. '
         f'The disk is attached to {shown["attached"]}')
verdict(errors or last_synced(vm) == synced, state, state)
