"""A host's DATA is a symbolic link, as when /var/lib/tidewater has been moved to a larger drive. `disk attach` prints the socket by its real path, but
the package's hook and unit pass DATA/vhost, and compare paths as they are written. So the domain counts as having none of Tidewater's disks. The hook
lets it start although it was last on a host that is down, and attaches nothing. With `control`, DATA is a directory."""
import os, sys
if not os.environ.get('PRIVATE'): os.execvpe('unshare', ['unshare', '-m', '--propagation', 'private', sys.executable, *sys.argv], dict(os.environ, PRIVATE='1'))
from rigs.operator_rig import *
if not CONTROL: os.mkdir(f'{ROOT}/large'); os.symlink(f'{ROOT}/large', f'{ROOT}/ash')
begin('ash', 'birch'); tw('disk create db --size 8M --host ash --vm web'); path = tw('disk attach db --host ash')['socket']; tw('disk detach db --host ash')
attach('birch'); kill('birch'); assert until(lambda: 'host_down' in alerts())
sp.check_call(f'''set -e; cd {ROOT}; mkdir -p bin etc/tidewater work1 work2; ln -s {BIN} bin/tidewater; ln -s /bin/true bin/systemctl; mount -t tmpfs none /run
    printf 'NAME=ash\\nCONTROLLERS={IP}:7400\\nDATA={ROOT}/ash\\nVHOST_DIR=\\n' > etc/tidewater/agent.conf
    mount -t overlay -o lowerdir=/etc,upperdir={ROOT}/etc,workdir={ROOT}/work1 none /etc; mount -t overlay -o lowerdir=/usr/bin,upperdir={ROOT}/bin,workdir={ROOT}/work2 none /usr/bin''', shell=True)
xml = f"<domain><name>web</name><memory unit='KiB'>2048</memory><devices><disk type='vhostuser' device='disk'><source type='unix' path='{path}'/></disk></devices></domain>"
hook = sp.run(['sh', 'deploy/debian/libvirt-hook', 'web', 'prepare', 'begin', '-'], input=xml, env=ENV, capture_output=True, text=True)
assert hook.returncode == 0 or 'was last on birch' in hook.stderr, hook.stderr
verdict(hook.returncode == 0, 'the hook lets the domain start', 'the hook refuses the domain')
