"""A real QEMU guest under examples/qemu-vm, on the hosts of exports_rig.py. It needs scripts/fetch-guest."""
from pathlib import Path

from rigs.exports_rig import *

# isort: split
import glob

TOOLS, EXAMPLE = os.path.realpath('.cache/guest'), os.path.abspath('examples/qemu-vm')
INIT = '''#!/bin/busybox sh
/bin/busybox --install /bin; mount -t devtmpfs dev /dev; mount -t proc proc /proc; mount -t sysfs sys /sys
for module in /modules/*; do insmod $module; done
exec </dev/ttyS1; stty -echo; echo booted
while read -r order command; do eval "$command"; echo "done $order $?"; done
'''

class Machine:
    "The VM web. QEMU_ROOT may name a root that has another QEMU, and ACCEL its accelerator."
    def __init__(self, site, programs='', processors=2, options=''):
        self.orders, self.host, tools = 0, None, os.environ.get('QEMU_ROOT', TOOLS)
        sh(f'mkdir -p bin vm root/bin root/dev root/mnt root/modules root/proc root/sys root/tmp && cp {TOOLS}/bin/busybox {programs} root/bin && ln -s {BIN} bin/tidewater')
        for number, module in enumerate(('_ring', '', '_pci_modern_dev', '_pci_legacy_dev', '_pci', '_blk')): sh(f'cp $(find {TOOLS}/lib/modules -name virtio{module}.ko) root/modules/{number}.ko')
        self.script('root/init', INIT); sh('cd root && find . | bin/busybox cpio -o -H newc >../initrd')
        self.script('bin/remote', '#!/bin/sh\ncase $1 in\n' + ''.join(f'{name}) exec {enter} sh -c "$2";;\n' for name, enter in site.enter.items()) + 'esac\n')
        self.script('vm/web.cmd', f'''env LD_LIBRARY_PATH={tools}/usr/lib/x86_64-linux-gnu:{tools}/lib/x86_64-linux-gnu QEMU_MODULE_DIR={tools}/usr/lib/x86_64-linux-gnu/qemu
            {tools}/usr/bin/qemu-system-x86_64 -L {tools}/usr/share/qemu -L {tools}/usr/share/seabios -nodefaults -display none -accel {os.environ.get("ACCEL", "tcg")}
            -cpu qemu64,+rdrand -smp {processors} -m 262152K,slots=8,maxmem=4G -object memory-backend-memfd,id=ram,size=262152K,share=on -machine memory-backend=ram
            -kernel {glob.glob(TOOLS + "/boot/vmlinuz-*")[0]} -initrd {ROOT}/initrd -append 'console=ttyS0 loglevel=4 no_timer_check'
            -chardev file,id=console,append=on,path={ROOT}/console.log -serial chardev:console -serial unix:{ROOT}/vm/{{host}}.serial,server=on,wait=off -pidfile {ROOT}/vm/{{host}}.pid {options}''')
        ENV.update(PATH=f'{ROOT}/bin:/usr/bin:{ENV["PATH"]}', VM_DIR=f'{ROOT}/vm', VM_SSH='remote'); atexit.register(self.end)
    def script(self, path, text):
        with open(f'{ROOT}/{path}', 'w') as file: file.write(text)
        os.chmod(f'{ROOT}/{path}', 0o755)
    def end(self):
        for path in glob.glob(f'{ROOT}/vm/*.pid'):
            try:
                pid = int(Path(path).read_text())
                if ROOT in Path(f'/proc/{pid}/cmdline').read_text(): os.kill(pid, signal.SIGKILL)
            except (OSError, ValueError): pass
    def console(self): return open(f'{ROOT}/console.log', errors='replace').read()
    def start(self, host, disks):
        sh(f'{EXAMPLE} start web {host} {disks}'); self.host = host; await_('the boot', lambda: 'booted' in self.console(), 120)
    def qmp(self, command, host=None, **arguments):
        done = sh(f'timeout 60 {EXAMPLE} here qmp {shlex.quote(json.dumps(["web", host or self.host, command, arguments]))}', False)
        return {'failed': done.said} if done.returncode else json.loads(done.stdout)
    def status(self, host): return self.qmp('query-status', host).get('status')
    def run(self, command, seconds=30):
        "Returns the command's exit status in the guest, or None if it has not ended by then."
        self.orders += 1
        with socket.socket(socket.AF_UNIX) as port:
            port.connect(f'{ROOT}/vm/{self.host}.serial'); port.sendall(f'{self.orders} {command}\n'.encode())
            status = until(lambda: self.console().partition(f'done {self.orders} ')[2].rpartition('\n')[0], seconds)
        return int(status.split()[0]) if status else None
