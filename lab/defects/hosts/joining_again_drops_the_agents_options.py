"""An operator has put the agent's drives into `OPTIONS` of agent.conf, in forms that systemd accepts. `init` or `join` then fills that file in, as a renewal also does.

Both read the file in their own way. They exit 0, and leave a file from which systemd gives the agent no `--drive`, or flags that it refuses, at its next start.
With `control`, the setting is on one line, with no spaces around its sign.

The machine is a mount namespace in which `systemctl` does nothing. The file is read by systemd's generator for environment.d, which has the parser of `EnvironmentFile`."""
from pathlib import Path

from rigs.oncall_rig import *

del ENV['TIDEWATER_INSECURE'], ENV['TIDEWATER_CONTROLLER']; ENV['PATH'] = f'{ROOT}/bin:{os.environ["PATH"]}'
sh(f'''set -e; mkdir {ROOT}/bin {ROOT}/etc {ROOT}/overlay {ROOT}/environment.d; ln -s /bin/true {ROOT}/bin/systemctl
    mount -t overlay -o lowerdir=/etc,upperdir={ROOT}/etc,workdir={ROOT}/overlay none /etc; mount -t tmpfs none /var/lib; mkdir -p /var/lib/tidewater
    for user in tidewater tidewater-controller tidewater-authority; do id $user >/dev/null 2>&1 || useradd --system --no-log-init --user-group $user; done''')
FILE = Path('/etc/tidewater/agent.conf')
def options():
    shutil.copy(FILE, f'{ROOT}/environment.d')
    lines = sh(f'XDG_CONFIG_HOME={ROOT} /usr/lib/systemd/user-environment-generators/30-systemd-environment-d-generator').splitlines()
    return next(line for line in lines if line.startswith('OPTIONS=')).removeprefix('OPTIONS=').strip('"').replace('\\n', ' ').split()
FORMS = [('OPTIONS = "--drive /mnt/a --drive /mnt/b"', ''), ('OPTIONS="\n  --drive /mnt/a\n  --drive /mnt/b\n"', ''),
         ('OPTIONS="--drive /mnt/a \\\n  --drive /mnt/b"', '--uplink 25Gbit')]
wrong = []
for form, more in [('OPTIONS="--drive /mnt/a --drive /mnt/b"', '--uplink 25Gbit')] if CONTROL else FORMS:
    sh('rm -rf /etc/tidewater /var/lib/tidewater-authority; mkdir /etc/tidewater; cp deploy/debian/*.conf /etc/tidewater')
    FILE.write_text(FILE.read_text().replace('\nOPTIONS=\n', f'\n{form}\n'))
    assert options() == ['--drive', '/mnt/a', '--drive', '/mnt/b'], options()
    code = run(f'init ash=127.0.0.1 --rack north {more}').returncode
    note(repr(form), 'exit', code, options())
    if not {'/mnt/a', '/mnt/b'} <= set(options()): wrong.append(' '.join(options()))
    assert not (CONTROL and code)
verdict(wrong, f'the agent had two drives, and now gets {wrong}', 'the agent keeps its drives')
