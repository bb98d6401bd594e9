"""A host has 64 addresses for its tenants on its first card, and runs the only controller at an address on its second. Its agent reports
only the first 64, so the rollout does not know where the controller is, and hands the host out.
Right: the host waits, as it does with 60 such addresses."""
from rigs.machine_rig import *

inside = machine(*(f'198.51.100.{number + 1}' for number in range(60 if IS_CONTROL else 64)))
ENV['TIDEWATER_CONTROLLER'] = '10.9.0.2:7400'
agent('a', prefix=inside, ip='10.8.0.2'); agent('b', ip='10.8.0.1'); start(prefix=inside); time.sleep(4)
done = run('rollout start --host a --max-out 1 --no-reboot --exec "touch patched" --wait', 12)
verdict(os.path.exists(f'{ROOT}/patched'), 'the host of the only controller is handed out to be patched', done.said[-130:])
