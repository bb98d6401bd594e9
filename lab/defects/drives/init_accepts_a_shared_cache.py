"""`init` puts the disks on a drive whose volatile cache another program shares. It must refuse before it changes anything, unless it is told to accept that.
The machine is a mount namespace, in which `systemctl` does nothing."""
import os, sys  # noqa: I001
if not os.environ.get('PRIVATE'): os.execvpe('unshare', ['unshare', '-m', '-n', '--propagation', 'private', sys.executable, *sys.argv], dict(os.environ, PRIVATE='1'))
from rigs.operator_rig import *  # noqa: I001
del ENV['TIDEWATER_INSECURE'], ENV['TIDEWATER_CONTROLLER']; ENV['PATH'] = f'{ROOT}/bin:{ENV["PATH"]}:/usr/sbin:/sbin'
def sh(line): return sp.run(line, shell=True, env=ENV, check=True, stdout=sp.PIPE, text=True).stdout
sh(f'''set -e; ip link set lo up; mkdir {ROOT}/bin {ROOT}/etc {ROOT}/work; ln -s /bin/true {ROOT}/bin/systemctl
    mount -t overlay -o lowerdir=/etc,upperdir={ROOT}/etc,workdir={ROOT}/work none /etc; mount -t tmpfs none /var/lib; mkdir -p /var/lib/tidewater /etc/tidewater
    for user in tidewater tidewater-controller tidewater-authority; do id $user >/dev/null 2>&1 || useradd --system --no-log-init --user-group $user; done
    cp deploy/debian/*.conf /etc/tidewater''')
sh(f'set -e; truncate -s 32M {ROOT}/drive; mkfs.ext4 -q {ROOT}/drive; mount -o loop {ROOT}/drive /var/lib; mkdir /var/lib/tidewater /var/lib/other')
first = run('init ash=127.0.0.1 --rack north')
is_refused = first.returncode == 1 and 'volatile cache' in first.stderr and not os.path.exists('/var/lib/tidewater-authority')
assert not is_refused or run('init ash=127.0.0.1 --rack north --accept-shared-drive').returncode == 0
verdict(not is_refused, f'init exits {first.returncode} on a shared drive', 'init refuses the drive')
