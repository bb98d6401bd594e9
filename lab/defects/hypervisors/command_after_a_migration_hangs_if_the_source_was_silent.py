"""A busy VM is migrated with plain `virsh migrate --live` while its source's libvirt service is down for 20 s. The guest's first write waits until that service is back,
as docs/libvirt.md says. Meanwhile the VM is paused on its new host, and that command waits for the write. Both must end once the service is back.

    control   the command comes only when the service is back"""
from rigs.machines_rig import *
NAME = f'db{os.getpid()}'
formatted_disk(NAME, 'ash', NAME)
vm = boot(NAME, 'ash', re.search(r'<disk .*</disk>', TEMPLATE, re.S)[0].replace('web.sock', f'{NAME}.sock'))
# The migration is slowed down, so that it can be made to end soon after the service has stopped.
migration = sp.Popen(enter('ash', f'virsh -q migrate --live --p2p --persistent --undefinesource --bandwidth 1 {NAME} qemu+ssh://birch/system'))
await_('the migration', lambda: 'Data processed' in shell('ash', f'virsh domjobinfo {NAME}'))
shell('ash', f'virsh migrate-setmaxdowntime {NAME} 5000; systemctl stop tidewater-libvirt; virsh migrate-setspeed {NAME} 10000')
assert migration.wait() == 0; say('it has migrated'); time.sleep(1)
def suspend(): return sp.Popen(enter('birch', f'timeout 80 virsh -q suspend {NAME}'))
if not IS_CONTROL: pausing = suspend()
time.sleep(20); shell('ash', 'systemctl start tidewater-libvirt'); say('the service is back')
if IS_CONTROL: assert vm.writes(); pausing = suspend()
code = pausing.wait()
state = f'the command has the status {code} within 80 s. `vm show` says {must(f"vm show {NAME}")["machine"]}, and the alerts are {[it["kind"] for it in must("alerts")]}'
attempt('birch', f'virsh destroy {NAME}')
verdict(code, state, state)
