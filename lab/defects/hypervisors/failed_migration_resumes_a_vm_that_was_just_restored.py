"""The sequel to failed_migration_resumes_an_unwatched_paused_vm.py. The host's libvirt service is stopped, and at once a script pauses a VM, saves it, restores it and begins a
plain `virsh migrate`, which the destination refuses. The service's last report is still recent then. The VM must stay paused once the service is back.

    control   the service has been down for 15 s"""
from rigs.machines_rig import *
state = lambda: shell('ash', 'virsh domstate --reason web')
await_('the definition', lambda: must('vm show web')['machine']['has_definition'])
hook = '/etc/libvirt/hooks/qemu.d/zz-refuse'
shell('birch', f'mkdir -p $(dirname {hook}); printf "#!/bin/sh\\nexit 1\\n" >{hook}; chmod +x {hook}')
assert not attempt('ash', f'''systemctl stop tidewater-libvirt; sleep {15 * IS_CONTROL}; virsh suspend web; virsh managedsave web; virsh start web
    virsh migrate --live --p2p --persistent --undefinesource web qemu+ssh://birch/system''')
before = state(); assert before.startswith('paused'), before
shell('ash', 'systemctl start tidewater-libvirt')
assert eventually(lambda: must('vm show web')['machine']['error'], 45), 'the migration has not failed'
has_resumed = eventually(lambda: state().startswith('running'), 10)
verdict(has_resumed, f'the VM was {before}, and runs after the failed migration', f'the VM was {before}, and is {state()}')
