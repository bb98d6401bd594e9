"""A script migrates a busy VM with plain `virsh migrate --live`, and then pauses it on its new host. Nothing fails. The command waits for the guest's first write,
that write waits for the verdict on the migration, and the verdict waits until libvirt answers `domjobinfo`, which waits for the command. All of that must end.

    managedsave   the VM is saved, and not paused
    snapshot      the VM uses NBD, and gets an external snapshot
    control       the command comes five seconds later"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
disk, line = re.search(r'<disk .*</disk>', TEMPLATE, re.S)[0].replace('web.sock', f'{NAME}.sock'), 'managedsave' if 'managedsave' in sys.argv else 'suspend'
if 'snapshot' in sys.argv: disk, line = nbd_disk(NAME, 'ash'), f'snapshot-create-as --disk-only --no-metadata --diskspec vda,file=/srv/images/{NAME}.overlay'
vm, here, there = boot(NAME, 'ash', disk), 'ash', 'birch'
for attempts in range(1, 7):  # The guest must make its first write after its source has ended, and before the command.
    code = shell(there, f'''virsh -q -c qemu+ssh://{here}/system migrate --live --p2p --persistent --undefinesource {NAME} qemu+ssh://{there}/system
        sleep {5 if IS_CONTROL else (attempts - 1) % 3 / 10}; timeout 75 virsh -q {line} --domain {NAME} >/dev/null 2>&1 && echo 0 || echo $?''')
    if code == '124' or 'snapshot' in sys.argv or IS_CONTROL and attempts == 3: break
    time.sleep(3); attempt(there, f'virsh start {NAME} || virsh resume {NAME}'); assert vm.writes(); time.sleep(2); here, there = there, here
state = f'after migration {attempts}, the command has the status {code} within 75 s. `vm show` says {must(f"vm show {NAME}")["machine"]}, and the alerts are {[it["kind"] for it in must("alerts")]}'
attempt(there, f'virsh destroy {NAME}')
verdict(code == '124', state, state)
