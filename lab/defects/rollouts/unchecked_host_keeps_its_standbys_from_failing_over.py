"""After a halt, sync standbys that have long caught up cannot fail over (P46, P50, and rollouts.md: they cannot fail over "until their standbys have caught up").

A rollout has `--keep-standbys` and `--check`. One host fails its check, so the rollout halts and its worker exits. birch is back a moment later, and its standby of db catches up. It waits
for a check that nobody runs, which never times out, so that standby stays excused, and no alert says so. When the owner dies, even after `--host-timeout`, the failover is refused.
Right: a standby that has caught up is in sync again. With `control` the rollout has no check, and the first host fails by its command."""
from rigs.night_rig import *

for name in 'ash', 'birch', 'cedar': add_machine(name)
start_controller(); fill('db', 'cedar', 8); protect('db', 'birch'); guest = connect('db')
hands = '--exec "sleep 2; test $TIDEWATER_HOST = birch"' if IS_CONTROL else '--exec true --check "test $TIDEWATER_HOST = birch"'
work = worker(f'rollout start --host ash,birch --max-out 2 --canary 0 --expect-reboot --keep-standbys --host-timeout 20s {hands}'); rollout = last_rollout()
await_('the patch of birch', lambda: turn(rollout, 'birch').get('patched')); IS_CONTROL or await_('the patch of ash', lambda: turn(rollout, 'ash').get('patched'))
reboot('ash'); await_('the halt', lambda: work.poll() is not None); reboot('birch')
await_('the standby', lambda: host('birch')['up'] and show('db')['standby']['lag_seconds'] < 2); end = time.time() + 30
while time.time() < end: guest.pwrite(os.urandom(4096), 0); guest.flush(); time.sleep(0.2)
say(f'rollout show {rollout}'); say('disk show db'); say('alerts')
power_off('cedar'); await_('the silence', lambda: not host('cedar')['up']); done = say('failover --host cedar --wait')
verdict(done.returncode, f'the standby caught up over 30 s ago, but the failover exits {done.returncode}', f'db is on {owner("db")}')
