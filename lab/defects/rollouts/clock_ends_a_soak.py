"""The canary is to soak for ten minutes. The controller's clock jumps 20 minutes ahead, and the next host is patched at once (P10, P154).
In the control the clock is left alone."""
import glob
from pathlib import Path

from rigs.cluster import *

for name in ('ash', 'birch', 'cedar'):
    agent(name, size='100M')
clock = Path(f'{ROOT}/clock')
clock.write_text('+0')
library = glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0]
start(f'env LD_PRELOAD={library} FAKETIME_TIMESTAMP_FILE={clock} FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1')
spawn(f'{BIN} rollout start --all --max-out 1 --no-reboot --soak 10m --exec true')
rollout = await_('the rollout', lambda: tw('rollout list'))[0]['id']
def done(): return [it['name'] for it in tw(f'rollout show {rollout}')['hosts'] if it['state'] == 'done']
await_('the canary', done)
if not IS_CONTROL:
    clock.with_suffix('.new').write_text('+20m')
    clock.with_suffix('.new').rename(clock)
verdict(until(lambda: len(done()) > 1, 15), f'{done()} are patched within seconds', 'the canary still soaks')
