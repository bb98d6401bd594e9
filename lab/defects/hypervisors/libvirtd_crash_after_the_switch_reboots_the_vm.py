"""The source's libvirtd is killed as soon as its log says that it is ending the old guest because the migration has succeeded. The domain there stays
defined, and has lost its reason. The guest is suspended, so that it does not write before the verdict, like any idle guest. It must live on at the destination.

    down      libvirtd stays down for 15 s, and the migration must get its verdict afterwards
    control   libvirtd is killed 3 s later"""
import threading
from rigs.machines_rig import *

await_('the guest', WEB.writes); time.sleep(3); shell('ash', 'virsh suspend web')
libvirtd = next(int(pid) for members in glob.glob(f'{CGROUPS["ash"]}/boot*/payload/system.slice/libvirtd.service/cgroup.procs') for pid in open(members)
                if open(f'/proc/{int(pid)}/comm').read() == 'libvirtd\n')
log, text = open(f'/proc/{init_of("ash")}/root/var/log/libvirt/qemu/web.log'), ''
log.read()
order = threading.Thread(target=command, args=['vm move web --to birch --wait'], daemon=True); order.start()
while 'shutting down, reason=migrated' not in (text := text + log.read()): assert order.is_alive(); time.sleep(0.001)
time.sleep(3 if IS_CONTROL else 0.02); os.kill(libvirtd, signal.SIGSTOP)
if 'down' in sys.argv: shell('ash', 'systemctl mask --runtime libvirtd.service')
os.kill(libvirtd, signal.SIGKILL); say('libvirtd on ash is killed')
if 'down' in sys.argv: time.sleep(15); shell('ash', 'systemctl unmask --runtime libvirtd.service; systemctl reset-failed; systemctl start libvirtd.socket libvirtd')
order.join(PATIENCE)
if order.is_alive(): verdict(True, f'the move does not end: {must("vm show web")}', '')
calm(); await_('the old domain to be removed', lambda: WEB.hosts('--all') == ['birch'])
attempt('birch', 'virsh resume web'); await_('the guest', WEB.writes)
verdict(WEB.boots() > 1, 'the migrated guest was destroyed, and the VM has booted anew', 'the guest has carried on')
