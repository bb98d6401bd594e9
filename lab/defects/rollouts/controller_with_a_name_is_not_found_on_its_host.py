"""The only controller listens at the very address of its host's agent, and has `--advertise` with that host's name in DNS. The leader compares
that name with the hosts' addresses as text, finds no host, and the rollout hands this one out.
Right: the host waits, as it does when the controller advertises its address."""
from rigs.machine_rig import *

inside = machine()
with open(f'{ROOT}/hosts', 'w') as file: file.write('127.0.0.1 localhost\n10.9.0.2 a.example.net\n')
sh('mount --bind hosts /etc/hosts')  # Only in this story's mount namespace.
ENV['TIDEWATER_CONTROLLER'] = '10.9.0.2:7400'
agent('a', prefix=inside, ip='10.9.0.2'); agent('b', ip='10.9.0.1')
start(f'--advertise {"10.9.0.2" if IS_CONTROL else "a.example.net"}:7400', prefix=inside); time.sleep(4)
done = run('rollout start --host a --max-out 1 --no-reboot --exec "touch patched" --wait', 12)
verdict(os.path.exists(f'{ROOT}/patched'), 'the host of the only controller is handed out to be patched', done.said[-130:])
