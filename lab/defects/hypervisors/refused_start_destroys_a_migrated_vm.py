"""A VM that writes nothing for the moment, because it is paused, is migrated with plain `virsh migrate --live`, which exits 0 and leaves its definition
on the old host. `virsh start` is then run there by mistake, as a watchdog would that finds the domain shut off. That start must be refused, and the VM must live on.

    control   the start comes five seconds later"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, re.S)[0].replace('web.sock', f'{NAME}.sock'))
shell('ash', f'virsh suspend {NAME}')
said = shell('ash', f'virsh migrate --live {NAME} qemu+ssh://birch/system; echo migrated; sleep {5 * IS_CONTROL}; virsh start {NAME} 2>&1 || echo refused'); say(said)
time.sleep(15); say(must(f'vm show {NAME}'))
for host in vm.hosts('--state-paused'): attempt(host, f'virsh resume {NAME}')
is_writing = vm.writes()
for host in HOSTS: say(shell(host, f'journalctl -u tidewater-controller -o cat | grep "migration of {NAME}" || true'))
state = f'the start was refused: {said.endswith("refused")}. The VM runs on {vm.hosts("")}, has booted {vm.boots()} times, and writes: {bool(is_writing)}'
verdict(vm.hosts('') != ['birch'] or vm.boots() != 1 or not is_writing, state, state)
