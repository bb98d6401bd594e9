"""A domain names its disk by the NBD export that `disk attach` prints. A script pauses it, migrates it with `virsh migrate --live --persistent --undefinesource`, and then takes
an external snapshot and resumes it. The stored definition still has the old host's export at that moment, so libvirt puts only the running domain on the overlay.
Nothing fails. The next boot must be refused, or find all that the guest has synced.

    control   the snapshot is taken five seconds later"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME); vm = boot(NAME, 'ash', nbd_disk(NAME, 'ash'))
shell('ash', f'virsh suspend {NAME}')
shell('birch', f'''virsh -c qemu+ssh://ash/system migrate --live --p2p --persistent --undefinesource {NAME} qemu+ssh://birch/system; sleep {5 * IS_CONTROL}
    virsh snapshot-create-as {NAME} nightly --disk-only --no-metadata --diskspec vda,file=/srv/images/{NAME}.overlay''')
shell('birch', f'virsh resume {NAME}'); time.sleep(12); assert vm.writes(); error = must(f'vm show {NAME}')['machine']['error']
shell('birch', f'virsh destroy {NAME}'); synced = last_synced(vm); time.sleep(2)
if has_started := attempt('birch', f'virsh start {NAME}'): await_('the boot', lambda: len(found(vm)) > 1)
state = f'`vm show` had the error {error!r}, and the start succeeds: {has_started}. The guest had synced version {synced}, and its boots found {found(vm)}'
verdict(has_started and found(vm)[1] < synced, state, state)
