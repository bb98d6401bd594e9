"""An async standby's host comes back with files that are 15 s old, and cannot reach its owner. The leader rightly says that the lag is unknown.
The controller then restarts. It answers as soon as the owner has reported, with the owner's old figure: `lag_is_known` is true, and the lag is under a second.
That lasts until the standby's host reports too. It would be right to wait for that report, or to say that the lag is unknown (P39, Q34).

The control leaves the restart out. With `mute`, the standby's agent is paused as well, and the wrong figure then stays."""
import os
import sys

from rigs.probe_rig import *

ash, birch = fleet('ash birch', size='900M'); ctl = machines['ctl']; make('db', ash); protect('db', birch, '')
for turn in range(2 if 'control' in sys.argv else 6):
    stop(birch); sh(f'rm -rf {birch.dir}/new; cp -a --sparse=always {birch.dir}/agent {birch.dir}/old'); birch.start()
    write_all(follow('db'), os.urandom(4096)); lacks_since = now(); time.sleep(15); assert is_current('db')
    birch.drop(ash); birch.kill(); sh(f'mv {birch.dir}/agent {birch.dir}/new; mv {birch.dir}/old {birch.dir}/agent'); birch.new_boot(); birch.start()
    assert until(lambda: not get('disks/db')['standby']['lag_is_known'], 10, 0.005)
    if 'mute' in sys.argv: birch.signal(signal.SIGSTOP)
    if 'control' not in sys.argv: ctl.kill(); ctl.start()
    began, wrong = now(), []
    while now() - began < 6:
        asked = now(); shown = (get('disks/db', timeout=5) or {}).get('standby'); time.sleep(0.002)
        if shown and shown['lag_seconds'] < asked - lacks_since: wrong.append((asked, shown))
    if wrong:
        asked, shown = wrong[0]; states = sorted({s['state'] for _, s in wrong})
        leave(1, f'DEFECT: in try {turn + 1}, a standby that lacks a write from {asked - lacks_since:.1f} s ago has a lag of {shown["lag_seconds"]} s, known: {shown["lag_is_known"]}. '
                 f'The lag was too low for {wrong[-1][0] - asked:.2f} s, in the states {states}')
    birch.signal(signal.SIGCONT); birch.reconnect(); assert until(lambda: is_current('db'))
leave(0, 'ok: the lag was never too low')
