"""The sequel to failed_move_resumes_a_restored_paused_vm.py. An operator pauses a VM, saves it and restores it. Its host's libvirt service is down when a plain `virsh migrate`
begins, and the destination refuses that. The VM must stay paused once the service is back.

    control   the service stays up"""
from rigs.machines_rig import *
state = lambda: shell('ash', 'virsh domstate --reason web')
await_('the definition', lambda: must('vm show web')['machine']['has_definition'])
shell('ash', 'virsh suspend web; virsh managedsave web; virsh start web')
before = state(); assert before.startswith('paused'), before
time.sleep(3)
if not IS_CONTROL: shell('ash', 'systemctl stop tidewater-libvirt'); time.sleep(15)
hook = '/etc/libvirt/hooks/qemu.d/zz-refuse'
shell('birch', f'mkdir -p $(dirname {hook}); printf "#!/bin/sh\\nexit 1\\n" >{hook}; chmod +x {hook}')
assert not attempt('ash', 'virsh migrate --live --p2p --persistent --undefinesource web qemu+ssh://birch/system')
shell('ash', 'systemctl start tidewater-libvirt')
assert eventually(lambda: must('vm show web')['machine']['error'], 45), 'the migration has not failed'
has_resumed = eventually(lambda: state().startswith('running'), 10)
verdict(has_resumed, f'the VM was {before}, and runs after the failed migration', f'the VM was {before}, and is {state()}')
