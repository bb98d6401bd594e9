"""QEMU uses the NBD export that `disk attach` prints, with `reconnect-delay`, on a host that owns no disk. Its guest is idle, and that host's agent is restarted.
QEMU reconnects only when it has a request. `host wait --safe` must not exit 0, and `disk detach` must be refused, while that guest runs.

    unix      QEMU uses the Unix socket, and not TCP
    control   the agent is not restarted"""
from rigs.clients_rig import *
begin('ash', 'birch'); tw('disk create db --size 16M --host birch'); export = attach('ash'); server = nbd_server('ash')
options = f'driver=nbd,{server},export={export},reconnect-delay=60'
qemu = sp.Popen(['stdbuf', '-oL', 'qemu-io', '--image-opts', options], stdin=sp.PIPE, stdout=open(f'{ROOT}/qemu.log', 'w'), stderr=sp.STDOUT, text=True); procs.append(qemu)
def request(line): qemu.stdin.write(line + '\n'); qemu.stdin.flush()
request('write -P 1 0 4k'); assert until(lambda: 'wrote' in log('qemu'), 10)
if not IS_CONTROL: agents['ash']['p'].terminate(); agents['ash']['p'].wait(); start_agent('ash')
time.sleep(2); hosts_up('ash')
try: is_safe = run('host wait ash --safe', 30).returncode == 0
except sp.TimeoutExpired: is_safe = False
request('write -P 2 0 4k'); is_alive = until(lambda: log('qemu').count('wrote') == 2, 10)
state = f'the host is called safe to power off: {is_safe}. Its guest then writes: {is_alive}'
verdict(is_safe and is_alive, state, state)
