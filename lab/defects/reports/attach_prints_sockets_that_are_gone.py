"""A clean-up removes the socket files of an attached disk. The agent never looks at them again, so `disk attach`, even with `--new`, exits 0
and prints paths that do not exist. No hypervisor can start, and no alert says why. Only a detach or a restart of the agent brings them back.
Right: the sockets are made again, or the command fails and says why."""
from rigs.hosts_rig import *

agent('a', f'--vhost-dir {ROOT}/sockets'); start(); create('db', 'a'); tw('disk attach db --host a')
if not IS_CONTROL: sh('rm sockets/*')
time.sleep(30)
done = run('disk attach db --host a --new --json')
if done.returncode: verdict(IS_CONTROL, done.said, f'refused: {done.said}')
try: connect(json.loads(done.stdout)['nbd_socket_uri']).pwrite(b'x' * 512, 0)
except nbd.Error as error: verdict(True, f'disk attach exits 0 with the alerts {alerts()}, and its socket gives: {error}')
verdict(False, '', 'the socket works')
