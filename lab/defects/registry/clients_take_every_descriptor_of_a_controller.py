"""A controller that may open 256 files starts before its etcd, and 300 clients connect, as a large fleet's agents do after a restart.
They take all of its descriptors, so it cannot reach etcd or stand for election. With `control`, there are only 30."""
from rigs.loopback import *

store = f'{IP}:7479'
controller = spawn(['prlimit', '--nofile=256', BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'etcd://{store}'], 'ctl')
assert until(lambda: 'is starting' in log('ctl'), 30), 'the controller has not started'
clients = [socket.create_connection((IP, 7400)) for _ in range(30 if 'control' in sys.argv else 300)]
time.sleep(1); peer = f'http://{IP}:7480'
spawn(['etcd', f'--data-dir={ROOT}/etcd', '--unsafe-no-fsync', f'--listen-client-urls=http://{store}', f'--advertise-client-urls=http://{store}',
       f'--listen-peer-urls={peer}', f'--initial-advertise-peer-urls={peer}', f'--initial-cluster=default={peer}'], 'etcd')
has_led = until(lambda: 'this controller leads' in log('ctl'), 25)
has_run_out = 'Too many open files' in log('ctl')
state = f'it has led: {bool(has_led)}; it has run out of descriptors: {has_run_out}; its exit code: {controller.poll()}'
verdict(has_run_out or not has_led or controller.poll() is not None, state, state)
