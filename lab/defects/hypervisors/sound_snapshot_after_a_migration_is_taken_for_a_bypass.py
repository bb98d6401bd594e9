"""A domain on NBD is migrated. A script waits until the stored definition names the same export as the running domain, and then takes an external snapshot. libvirt puts
both on the overlay, so nothing is bypassed. Nothing fails. `vm show` must not say that the next boot would lack writes, and that boot must find them all.

    control   the snapshot is taken five seconds later"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME); vm = boot(NAME, 'ash', nbd_disk(NAME, 'ash'))
shell('ash', f'virsh suspend {NAME}')
shell('birch', f'''virsh -c qemu+ssh://ash/system migrate --live --p2p --persistent --undefinesource {NAME} qemu+ssh://birch/system
    export=$(virsh dumpxml {NAME} | grep -o "follow/[^']*'")
    until grep -q "$export" /etc/libvirt/qemu/{NAME}.xml; do sleep 0.01; done; sleep {5 * IS_CONTROL}
    virsh snapshot-create-as {NAME} nightly --disk-only --no-metadata --diskspec vda,file=/srv/images/{NAME}.overlay''')
assert '.overlay' in vm.definition('birch')
shell('birch', f'virsh resume {NAME}'); time.sleep(8); assert vm.writes(); error = must(f'vm show {NAME}')['machine']['error']
shell('birch', f'virsh destroy {NAME}'); time.sleep(2)
has_started = attempt('birch', f'virsh start {NAME}')
notes = shell('birch', 'ls /var/lib/tidewater-libvirt/bypassed || true')
state = f'`vm show` had the error {error!r}, the start succeeds: {has_started}, and the disks that are noted as bypassed are {notes.split()}'
verdict(error or notes or not has_started, state, state)
