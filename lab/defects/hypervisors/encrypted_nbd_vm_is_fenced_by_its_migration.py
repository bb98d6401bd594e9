"""A domain names its disk by the NBD export that `disk attach` prints, and has QEMU encrypt it with LUKS. It is moved with `vm move`, and nothing fails.
The destination's QEMU reads the LUKS key slots as it starts, which lie beyond the first 4 KiB. The guest must go on writing, on either host.

    qcow2     the disk is not encrypted, and holds a qcow2 image
    control   the disk is raw"""
from rigs.machines_rig import *
NAME, SECRET = f'db{os.getpid()}', '0b5a7d2e-6f0c-4d0a-9a51-3c2e8d7f1a44'
must(f'disk create {NAME} --size 80M --host ash --vm {NAME}')
disk, form = nbd_disk(NAME, 'ash'), 'raw'
if 'qcow2' in sys.argv: disk, form = disk.replace("type='raw'", "type='qcow2'"), 'qcow2'
elif not IS_CONTROL:
    form = 'luks --object secret,id=key,data=sesame -o key-secret=key,iter-time=10'
    disk = disk.replace('</source>', f"<encryption format='luks'><secret type='passphrase' uuid='{SECRET}'/></encryption></source>")
    secret = put('secret.xml', f"<secret ephemeral='no' private='yes'><uuid>{SECRET}</uuid></secret>")
    for host in HOSTS: shell(host, f'virsh secret-define {secret}; virsh secret-set-value {SECRET} --base64 c2VzYW1l')
shell('ash', 'mkfs.ext4 -qF -b 4096 /tmp/plain 64M')
await_('the image', lambda: attempt('ash', f'qemu-img convert -f raw -O {form} /tmp/plain /tmp/image'))
shell('ash', f'qemu-img convert -n -f raw -O raw /tmp/image "{nbd_uri(NAME, "ash")}"; rm /tmp/plain /tmp/image')
vm = boot(NAME, 'ash', disk)
answer = command(f'vm move {NAME} --to birch --wait', seconds=90); time.sleep(2); synced = last_synced(vm); time.sleep(10)
errors, shown = re.findall(r'^.*(?:FAILED|I/O error).*', vm.console(), re.M), must(f'disk show {NAME}')
state = (f'`vm move` exits {answer.code}, and the VM runs on {vm.hosts()}. It has synced {last_synced(vm) - synced} files in 10 s, and says {errors[:2]}. '
         f'The disk is attached to {shown["attached"]}')
verdict(errors or last_synced(vm) == synced, state, state)
