"""The kernel holds up an agent's first look at its machine's addresses, as it does while interfaces are being removed. The only controller is on another machine.
A dry run says that the host cannot be patched, because it runs the only controller. With `control` nothing is held up."""
from pathlib import Path

from rigs.machine_rig import *

Path(f'{ROOT}/held.c').write_text('#include <unistd.h>\nint getifaddrs(void *list) { for (;;) pause(); }\n')
sh(f'gcc -shared -fPIC -o {ROOT}/held.so {ROOT}/held.c')
inside = machine()
ENV['TIDEWATER_CONTROLLER'] = '10.9.0.1:7400'
agent('a', prefix=inside + ('' if IS_CONTROL else f' env LD_PRELOAD={ROOT}/held.so'), ip='10.9.0.2')
start('--advertise 10.9.0.1:7400'); time.sleep(4)
done = run('rollout start --host a --max-out 1 --no-reboot --exec "touch patched" --dry-run', 30)
run('rollout start --host a --max-out 1 --no-reboot --exec "touch patched" --wait', 8)
assert IS_CONTROL or not os.path.exists(f'{ROOT}/patched'), 'a host that may run the controller was patched'
verdict('only controller' in done.said, f'the dry run says: {done.said[-200:]}', 'the host is not said to run the controller')
