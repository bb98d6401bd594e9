"""A Linux guest on birch boots from its disk on vhost-user-blk. The disk's owner, ash, loses power, so the guest gets errors and is reset.
Its agent is restarting just then. The guest must be served once it has rebooted (Q3), at the latest after another reset.

It needs exports_rig.py and qemu_rig.py.

    uefi      the firmware is OVMF
    control   the agent has restarted before the reset"""
import fcntl
import os
import re
import signal
import struct
import time
from pathlib import Path

from rigs import qemu_rig as rig

BOOT = os.path.realpath('.cache/boot')
def mount(): rig.sh('mount -o loop,commit=300 ash.device ash')
rig.sh('mkdir ash && truncate -s 600M ash.device && mkfs.ext4 -q -b 4096 ash.device'); mount(); rig.mounts.append('ash')
site = rig.Site('ash', 'birch'); vm = rig.Machine(site, processors=1, options=f'-bios {BOOT}/usr/share/ovmf/OVMF.fd' if 'uefi' in rig.sys.argv else '')
command = Path(f'{rig.ROOT}/vm/web.cmd'); command.write_text(re.sub(r'-kernel .*', '', command.read_text()))
options = 'console=ttyS0 loglevel=4 no_timer_check'
rig.sh(f'''set -e; export PATH={BOOT}/usr/bin:$PATH; mkdir -p esp/EFI/BOOT esp/loader/entries; cp {rig.TOOLS}/boot/vmlinuz-* esp/kernel; cp initrd esp
    cp {BOOT}/usr/lib/systemd/boot/efi/systemd-bootx64.efi esp/EFI/BOOT/BOOTX64.EFI
    printf 'linux /kernel\\ninitrd /initrd\\noptions {options}\\n' >esp/loader/entries/guest.conf
    printf 'DEFAULT guest\\nLABEL guest\\nLINUX kernel\\nINITRD initrd\\nAPPEND {options}\\n' >esp/syslinux.cfg
    mformat -C -m 0xf8 -i boot.raw -t 32 -h 64 -s 32 ::; mcopy -s -i boot.raw esp/* ::; syslinux --install boot.raw''')
rig.tw('disk create db --size 64M --host ash --vm web'); rig.sh(f'qemu-img convert -n -f raw -O raw boot.raw nbd://{site.ip("ash")}:7600/follow/db')
vm.start('birch', 'db')
def write(seconds=30): return vm.run('dd if=/dev/zero of=/dev/vda bs=1M seek=40 count=1 oflag=direct conv=fsync status=none', seconds)
def is_attached(): return rig.until(lambda: rig.run('disk attach db --host birch').returncode == 0, 20)
assert write() == 0
root = os.open(f'{rig.ROOT}/ash', os.O_RDONLY); site.daemons['ash'].send_signal(signal.SIGSTOP)
fcntl.ioctl(root, 0x8004587d, struct.pack('I', 2)); os.close(root)  # EXT4_IOC_SHUTDOWN, which writes nothing more.
site.end('ash'); rig.await_('the unmount', lambda: not rig.sh('umount ash', False).returncode); mount(); site.start('ash')
assert is_attached(); assert write() == 1
site.end('birch', signal.SIGTERM); time.sleep(1)
if not rig.IS_CONTROL: vm.qmp('system_reset'); time.sleep(1)
# The pauses only aim the fault, so that the firmware is the first driver that the new agent sees.
site.start('birch'); assert is_attached(); time.sleep(3)
assert vm.qmp('system_reset') == {}
is_served = rig.until(lambda: vm.console().count('booted') >= 2 and write(10) == 0, 120)
rig.verdict(not is_served, 'the guest is not served after another reset', 'the guest has booted and writes')
