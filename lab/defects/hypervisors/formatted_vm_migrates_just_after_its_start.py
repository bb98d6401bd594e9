"""A domain keeps qcow2 on an NBD export. It is started and at once migrated with `virsh migrate --live`, for up to two minutes. docs/libvirt.md says that
such a migration is refused, and that the VM runs on where it is.

    control   each migration comes 3 s after the start"""
from rigs.machines_rig import *
import random
NAME = f'db{os.getpid()}'
must(f'disk create {NAME} --size 80M --host cedar --vm {NAME}')
disk = nbd_disk(NAME, 'cedar').replace("type='raw'", "type='qcow2'")
shell('cedar', 'mkfs.ext4 -qF -b 4096 /tmp/plain 64M; qemu-img convert -f raw -O qcow2 /tmp/plain /tmp/image')
shell('cedar', f'qemu-img convert -n -f raw -O raw /tmp/image "{nbd_uri(NAME, "cedar")}"; rm /tmp/plain /tmp/image')
vm, end, tries = boot(NAME, 'cedar', disk), time.monotonic() + 120, 0
while time.monotonic() < end:
    shell('cedar', f'virsh destroy {NAME}'); time.sleep(1 + random.random()); tries += 1
    line = f'virsh start {NAME}; {"sleep 3; " * IS_CONTROL}virsh migrate --live --p2p --persistent --undefinesource {NAME} qemu+ssh://birch/system'
    done = sp.run(enter('cedar', line), capture_output=True, text=True)
    if 'Shut the VM down' not in done.stderr: say(tries, done.returncode, done.stderr.strip()[-300:])
    if done.returncode == 0 or 'Shut the VM down' not in done.stderr and must(f'disk show {NAME}')['attached'] != ['cedar']:
        writes, errors = bool(vm.writes()), re.findall(r'^.*(?:FAILED|I/O error).*', vm.console(), re.M)
        verdict(True, f'migration {tries} was admitted, and exits {done.returncode}. The VM is on {vm.hosts("")}, writes: {writes}, and says {errors[:2]}', '')
shell('cedar', f'virsh destroy {NAME}')
verdict(False, '', f'all {tries} migrations were refused')
