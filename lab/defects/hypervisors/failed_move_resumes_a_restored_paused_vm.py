"""An operator pauses a VM, saves it and restores it, and it is still paused. A `vm move` of it fails, because the destination refuses it. The VM must stay paused.

    control   it is only paused, and not saved"""
from rigs.machines_rig import *
state = lambda: shell('ash', 'virsh domstate --reason web')
await_('the definition', lambda: must('vm show web')['machine']['has_definition'])
shell('ash', 'virsh suspend web' + '; virsh managedsave web; virsh start web' * (not IS_CONTROL))
before = state(); assert before.startswith('paused'), before
time.sleep(3)
hook = '/etc/libvirt/hooks/qemu.d/refuse'
shell('birch', f'mkdir -p $(dirname {hook}); printf "#!/bin/sh\\nexit 1\\n" >{hook}; chmod +x {hook}')
command('vm move web --to birch')
await_('the failure', lambda: must('vm show web')['machine']['error'])
has_resumed = eventually(lambda: state().startswith('running'), 10)
verdict(has_resumed, f'the VM was {before}, and runs after the failed migration', f'the VM was {before}, and is {state()}')
