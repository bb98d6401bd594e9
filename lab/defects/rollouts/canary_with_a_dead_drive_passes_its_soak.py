"""A canary's only drive dies just after its patch. It passes its soak with no alert, and the next host is handed out (P156: a patched host fails if it loses a drive; P87).

A soaking host is given no VM, so nothing touches its drive, and the agent probes a drive only when some request is slow. The drive fails every request, or with `hung` answers none.
With `control` its file system is shut down too, which the agent notices."""
from rigs.core_rig import *

for name in 'ash', 'birch', 'cedar': Host(name, drive=True, size='300M')
start()
for name, host in H.items(): tw(f'disk create on-{name} --size 8M --host {name}'); h = host.connect(f'on-{name}'); fill(h, 8); h.shutdown()
id = tw('rollout start --all --max-out 1 --no-reboot --soak 45s')['id']
def hosts(state): return [host['name'] for host in tw(f'rollout show {id}')['hosts'] if host['state'] == state]
canary = H[await_('the canary', lambda: hosts('ready'))[0]]; tw(f'rollout take {id} --host {canary.name}')
canary.stop(); canary.boot(); time.sleep(3); tw(f'rollout done {id} --host {canary.name}'); await_('its return', lambda: hosts('done')); time.sleep(3); sh(f'sync -f {canary.dir}')
canary.drive['hung' if 'hung' in sys.argv and not IS_CONTROL else 'cut'] = 1; began = time.time()
if IS_CONTROL: sh(f'mount -o remount,abort {canary.dir}; true')
await_('a decision', lambda: hosts('failed') or hosts('ready'), 90); seconds, ready = time.time() - began, hosts('ready')
is_taken = bool(ready) and run(f'rollout take {id} --host {ready[0]}').returncode == 0; say(run(f'rollout show {id}').said, alerts())
verdict(is_taken, f'{seconds:.0f} s after the drive of the canary {canary.name} had died, {ready} was handed out, and the alerts were {alerts()}', 'the canary has failed')
