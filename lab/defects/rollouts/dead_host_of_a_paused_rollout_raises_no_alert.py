"""A host that dies while its rollout is paused raises no alert, although nobody has taken it to patch it.

The rollout has `--exec`, whose workers always take a host first. Its command is interrupted while birch drains. birch becomes ready, and the operator pauses the rollout.
birch is `draining` again, and its sync standby is current and can be promoted. Then birch dies. The paused rollout calls it `down`, and nothing fires until `--host-timeout`.
Right: `host_down` and `standby_lag`, as for "any other host" in rollouts.md. The control pauses before birch is ready."""
from rigs.watch_rig import *

for name in ('ash', 'birch', 'cedar'): host(name)
control_plane(); monitors()
tw('disk create db --size 16M --host ash'); protect('db', 'birch'); guest = Writer('db', 'ash')
tw('disk create logs --size 16M --host birch')
user = spawn(f'qemu-io -f raw "{tw("disk attach logs --host birch")["nbd_socket_uri"]}" -c "write 0 4k" -c "sleep 100000"'); time.sleep(3)
worker = spawn(f'{BIN} rollout start --host birch --keep-standbys --max-out 1 --no-reboot --exec "touch patched"')
rollout = await_('the rollout', lambda: tw('rollout list'))[0]['id']; time.sleep(3); worker.terminate(); worker.wait()
def state(): return tw(f'rollout show {rollout}')['hosts'][0]['state']
if IS_CONTROL: tw(f'rollout pause {rollout}')
user.kill(); user.wait(); await_('the detach', lambda: run('disk detach logs --host birch').returncode == 0)
if not IS_CONTROL: await_('birch to be ready', lambda: state() == 'ready'); tw(f'rollout pause {rollout}')
time.sleep(5); await_('the standby', lambda: show('db')['standby']['can_promote'])
if state() != 'draining' or os.path.exists(f'{ROOT}/patched'): cannot('birch was handed out')
off('birch'); time.sleep(40)
verdict(not alerts(), f'birch has been dead for 40 s, the paused rollout calls it {state()}, its standby lags by {show("db")["standby"]["lag_seconds"]} s, and no alert fires', f'the alerts are {alerts()}')
