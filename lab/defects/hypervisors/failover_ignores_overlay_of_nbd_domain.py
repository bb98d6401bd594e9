"""A domain names its disk by the NBD export that `disk attach` prints, as docs/libvirt.md allows. It gets an external snapshot, and runs on
that overlay for 20 s while the libvirt service, the agent and the controllers are all well. Its host then fails and is failed over.
The VM must not be started without the files that it has synced since the snapshot, and its only right definition must not be removed.

    control   no snapshot is taken"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'birch', NAME); must(f'standby add {NAME} --to cedar --sync')
vm = boot(NAME, 'birch', nbd_disk(NAME, 'birch'))
await_('the standby', lambda: must(f'disk show {NAME}')['standby']['can_promote'])
if not IS_CONTROL:
    shell('birch', f'virsh snapshot-create-as {NAME} nightly --disk-only --no-metadata --diskspec vda,file=/srv/images/{NAME}.overlay')
time.sleep(20); assert vm.writes(); say(must(f'vm show {NAME}'), must('alerts'))
plug('birch', False); shell('birch', f'virsh destroy {NAME}'); synced = last_synced(vm)
time.sleep(8); answer = command('failover --host birch --wait'); say(answer)
has_booted = eventually(lambda: len(found(vm)) > 1, 45)
plug('birch', True); calm()
is_removed = eventually(lambda: not vm.hosts('--all', ['birch']), 20)
state = f'`failover` exits {answer.code}, the guest had synced version {synced}, its boots found {found(vm)}, and the old domain is removed: {bool(is_removed)}'
verdict(has_booted and found(vm)[1] < synced, state, state)
