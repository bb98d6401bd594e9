"""`init` fails in its last step, which starts the authority's service. It then refuses to be run again (P120).
The machine is a mount namespace, in which `systemctl` is a script.

    control   the step before it fails"""
import os, sys
if not os.environ.get('PRIVATE'): os.execvpe('unshare', ['unshare', '-m', '-n', '--propagation', 'private', sys.executable, *sys.argv], dict(os.environ, PRIVATE='1'))
from rigs.operator_rig import *
del ENV['TIDEWATER_INSECURE'], ENV['TIDEWATER_CONTROLLER']; ENV['PATH'] = f'{ROOT}/bin:{ENV["PATH"]}:/usr/sbin:/sbin'
def sh(line): return sp.run(line, shell=True, env=ENV, check=True, stdout=sp.PIPE, text=True).stdout
sh(f'''set -e; ip link set lo up; mkdir {ROOT}/bin {ROOT}/etc {ROOT}/work; install /dev/null {ROOT}/bin/systemctl
    mount -t overlay -o lowerdir=/etc,upperdir={ROOT}/etc,workdir={ROOT}/work none /etc; mount -t tmpfs none /var/lib; mkdir -p /var/lib/tidewater /etc/tidewater
    for user in tidewater tidewater-controller tidewater-authority; do id $user >/dev/null 2>&1 || useradd --system --no-log-init --user-group $user; done
    cp deploy/debian/*.conf /etc/tidewater''')
def init(failing):
    with open(f'{ROOT}/bin/systemctl', 'w') as script: script.write(f'#!/bin/sh\n[ "$*" != "{failing} tidewater-authority" ]\n')
    return run('init ash=127.0.0.1 --rack north')
assert init('enable' if CONTROL else 'start').returncode != 0
again = init('nothing')
assert init('nothing').returncode == 1, 'a cluster that has been set up was set up again'
verdict(again.returncode != 0, f'the second try fails: {again.stderr.strip()}', 'the second try has finished')
