"""ash, birch and cedar run etcd, and a rollout patches them one by one. While the second is being emptied, the operator looks at the first, which is done, with GET /v1/hosts/NAME, as Cinder's driver also does.
The second is now not handed out for ten minutes, and every further look starts those anew.
Right: a look at a host that nobody has cordoned holds no rollout up. With `control` nobody looks."""
from rigs.fleet_etcd_rig import *


def having(state): return next((it['name'] for it in tw(f'rollout show {rollout}')['hosts'] if it['state'] == state), None)
rollout = tw(f'rollout start --no-reboot --host {",".join(MEMBERS)} --max-out 1')['id']
first = await_('a host to be ready', lambda: having('ready'))
others, guests = [it for it in MEMBERS if it != first], {}
for name in others: fill(name, 'douglas', 2); guests[name] = nbd.NBD(); guests[name].connect_uri(f'nbd://{ip_of(name)}:7600/follow/{name}')  # These guests make the emptying last.
tw(f'rollout take {rollout} --host {first}'); machine_off(first); machine_on(first)
await_('the report', lambda: run(f'rollout done {rollout} --host {first}').returncode == 0); await_turn(rollout, first, 'done')
second = await_('the next host', lambda: having('draining')); looked_at = first
if not IS_CONTROL: print('safe:', json.loads(api('GET', f'/v1/hosts/{looked_at}')[1])['safe_to_power_off'])
for guest in guests.values(): guest.shutdown()
began = time.monotonic(); ready = until(lambda: having('ready'), 45); say(f'rollout show {rollout}')
verdict(not ready, f'no host is handed out in the 45 s after one GET of {looked_at}', f'{ready} is ready after {time.monotonic() - began:.0f} s')
