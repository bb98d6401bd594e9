"""A host with two addresses has joined with `--address`. A year later its certificates are renewed by the runbook's command, which promises that
the host keeps its settings. The command takes the other address for the settings and the certificate. The running agent picks that certificate
up, and no guest can connect to it any more. The machine is a mount namespace, in which `systemctl` does nothing.

    control   the renewal repeats `--address`"""
import os, sys
if not os.environ.get('PRIVATE'): os.execvpe('unshare', ['unshare', '-m', '-n', '--propagation', 'private', sys.executable, *sys.argv], dict(os.environ, PRIVATE='1'))
from rigs.operator_rig import *
del ENV['TIDEWATER_INSECURE'], ENV['TIDEWATER_CONTROLLER']; ENV['PATH'] = f'{ROOT}/bin:{ENV["PATH"]}:/usr/sbin:/sbin'; STORAGE = '127.0.0.2'
def sh(line): return sp.run(line, shell=True, env=ENV, check=True, stdout=sp.PIPE, text=True).stdout
sh(f'''set -e; ip link set lo up; mkdir {ROOT}/bin {ROOT}/etc {ROOT}/work; ln -s /bin/true {ROOT}/bin/systemctl
    mount -t overlay -o lowerdir=/etc,upperdir={ROOT}/etc,workdir={ROOT}/work none /etc; mount -t tmpfs none /var/lib; mkdir -p /var/lib/tidewater /etc/tidewater
    for user in tidewater tidewater-controller tidewater-authority; do id $user >/dev/null 2>&1 || useradd --system --no-log-init --user-group $user; done
    cp deploy/debian/*.conf /etc/tidewater''')
tw('init ash=127.0.0.1 --rack north'); sh(f'mv /etc/tidewater {ROOT}/ash; mkdir /etc/tidewater; cp deploy/debian/*.conf /etc/tidewater')
ENV.update(TIDEWATER_CONTROLLER='127.0.0.1:7400', TIDEWATER_TLS=f'{ROOT}/ash/operator')
spawn([BIN, 'authority', '--listen', '127.0.0.1:7403', '--authority', '/var/lib/tidewater-authority'], 'authority')
spawn([BIN, 'controller', '--listen', '127.0.0.1:7400', '--store', f'{ROOT}/store', '--tls', f'{ROOT}/ash/controller'], 'ctl')
tw(f'join {tw("token create birch")["token"]} --rack north --address {STORAGE}')
spawn([BIN, 'agent', '--name', 'birch', '--rack', 'north', '--data', f'{ROOT}/birch', '--listen', f'{STORAGE}:7401', '--nbd', f'{STORAGE}:10809', '--tls', '/etc/tidewater/host'], 'birch')
hosts_up('birch'); tw('disk create db --size 8M --host birch')
def guest(): return sp.run(['qemu-io', '--object', f'tls-creds-x509,id=tls,endpoint=client,dir={ROOT}/ash/operator', '-c', 'read 0 4k', '--image-opts',
    f'driver=nbd,host={STORAGE},port=10809,export=follow/db,tls-creds=tls'], capture_output=True, text=True)
assert guest().returncode == 0, guest()
tw(f'join {tw("token create birch --replace")["token"]} --rack north' + (f' --address {STORAGE}' if CONTROL else ''))
is_refused = until(lambda: guest().returncode, 25, 1); address = sh('grep ^ADDRESS= /etc/tidewater/agent.conf').strip()
state = f'the settings have {address}, and a guest {"gets: " + guest().stderr.strip() if is_refused else "connects"}. Alerts: {alerts()}'
verdict(is_refused or STORAGE not in address, state, state)
