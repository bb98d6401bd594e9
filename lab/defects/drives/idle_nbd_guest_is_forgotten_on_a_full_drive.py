"""The sequel to idle_nbd_guest_is_forgotten_after_a_restart.py. The data drive of a host that owns no disk is full when QEMU connects to the NBD export that `disk attach`
prints. The guest is idle, and the agent is killed and started again. `host wait --safe` must not exit 0 while that guest runs.

    packaged  the agent has a run directory, as its systemd unit gives it
    unix      QEMU uses the Unix socket, and not TCP
    control   the drive is not full"""
from rigs.clients_rig import *
os.mkdir(f'{ROOT}/ash'); sp.run(['mount', '-t', 'tmpfs', '-o', 'size=300M', 'none', f'{ROOT}/ash'], check=True); mounts.append(f'{ROOT}/ash')
begin('birch')
if 'packaged' in sys.argv: os.mkdir(f'{ROOT}/run'); ENV['TIDEWATER_AGENT_RUN_DIR'] = f'{ROOT}/run'
start_agent('ash'); hosts_up('ash'); tw('disk create db --size 16M --host birch'); export = attach('ash'); server = nbd_server('ash'); time.sleep(2)
if not IS_CONTROL: sp.run(f'cat /dev/zero >{ROOT}/ash/filler', shell=True, stderr=sp.DEVNULL)
options = f'driver=nbd,{server},export={export},reconnect-delay=60'
qemu = sp.Popen(['stdbuf', '-oL', 'qemu-io', '--image-opts', options], stdin=sp.PIPE, stdout=open(f'{ROOT}/qemu.log', 'w'), stderr=sp.STDOUT, text=True); procs.append(qemu)
def request(line): qemu.stdin.write(line + '\n'); qemu.stdin.flush()
request('write -P 1 0 4k'); assert until(lambda: 'wrote' in log('qemu'), 30)
time.sleep(2); kill('ash')
if not IS_CONTROL: os.remove(f'{ROOT}/ash/filler')
start_agent('ash'); time.sleep(2); hosts_up('ash')
try: is_safe = run('host wait ash --safe', 30).returncode == 0
except sp.TimeoutExpired: is_safe = False
request('write -P 2 0 4k'); is_alive = until(lambda: log('qemu').count('wrote') == 2, 10)
state = f'the host is called safe to power off: {is_safe}. Its guest then writes: {is_alive}'
verdict(is_safe and is_alive, state, state)
