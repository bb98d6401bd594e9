"""A VM has persistent memory in a file of its host, as `<memory model='nvdimm'>`. The other hosts have a file of that name with other contents, as a live migration
leaves one. The host is failed over. docs/libvirt.md says that a VM with writable storage that is not Tidewater's is not started.

    control   the file is a disk"""
from rigs.machines_rig import *
from rigs import machines_rig
NAME = f'db{os.getpid()}'; FILE = f'/srv/images/{NAME}.pmem'
for host in HOSTS: shell(host, f'echo {host} >{FILE}; truncate -s 128M {FILE}')
formatted_disk(NAME, 'birch', NAME); must(f'standby add {NAME} --to cedar --sync')
machines_rig.TEMPLATE = TEMPLATE.replace('<features>', "<maxMemory slots='2' unit='GiB'>2</maxMemory><cpu><numa><cell id='0' cpus='0' memory='192' unit='MiB'/></numa></cpu><features>")
device = (f"<disk type='file'><driver name='qemu' type='raw'/><source file='{FILE}'/><target dev='hda' bus='ide'/></disk>" if IS_CONTROL else
          f"<memory model='nvdimm' access='shared'><source><path>{FILE}</path></source><target><size unit='MiB'>128</size><node>0</node></target></memory>")
vm = boot(NAME, 'birch', re.search(r'<disk .*</disk>', TEMPLATE, re.S)[0].replace('web.sock', f'{NAME}.sock') + device)
await_('the standby', lambda: must(f'disk show {NAME}')['standby']['can_promote'])
plug('birch', False); shell('birch', f'virsh destroy {NAME}'); time.sleep(8)
answer = command('failover --host birch --wait'); time.sleep(3); hosts = vm.hosts(); plug('birch', True); calm()
state = f'`failover` exits {answer.code}, and the VM runs on {hosts}, with the file of that host'
verdict(hosts, state, state)
