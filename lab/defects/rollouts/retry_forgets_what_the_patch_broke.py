"""A patch keeps ash's member of etcd from starting, so ash fails, as it should. The operator runs `rollout retry`, and the patch runs again to no better effect.
ash is now called done and is uncordoned, with its member still dead. It was the canary, so the same patch goes on to the next host.
Right: ash fails again. With `control` the second try mends the member."""
from rigs.fleet_etcd_rig import *

tw('host cordon douglas'); fill('db', 'douglas', 2); guest = connect('db')  # This guest makes ash the canary.
rollout = tw('rollout start --no-reboot --host ash,douglas --max-out 2 --host-timeout 8s')['id']
def patch(is_sound):
    await_('the turn of ash', lambda: run(f'rollout take {rollout} --host ash').returncode == 0)
    for it in {'ash', 'etcd-ash'} & set(running): power_off(it)
    machine_on('ash') if is_sound else power_on('ash')
    await_('the report', lambda: run(f'rollout done {rollout} --host ash').returncode == 0)
    return await_('the end of its turn', lambda: (it := turn(rollout, 'ash'))['state'] in ('done', 'failed') and it)
first = patch(False); print('first try:', first['state'], first['error'])
if first['state'] != 'failed': cannot('the first try did not fail')
tw(f'rollout retry {rollout} --host ash'); tw(f'rollout resume {rollout}')
second = patch(IS_CONTROL); guest.shutdown(); until(lambda: turn(rollout, 'douglas')['state'] == 'ready', 8); say(f'rollout show {rollout}')
verdict(second['state'] == 'done' and 'etcd-ash' not in running, f'the canary ash is done although its member of etcd is dead, and douglas is {turn(rollout, "douglas")["state"]}', f'ash is {second["state"]}')
