#!/usr/bin/python3 -B
"""A host is evacuated and powered off, and its return is ordered before it is back. The only disk is listed as blocked, yet for as long as that lasts
the return is said to have about two seconds left.
Right: there is no estimate while all that is left is blocked, or the return is refused. With `control` the host stays up."""
from rigs.cluster import *

ash = agent('ash', '--uplink 200Mbit', '200M'); agent('birch', '--uplink 200Mbit', '200M'); start(); create('db', 'ash', 50)
id = tw('evacuate --host ash --wait')['id']
if not IS_CONTROL: ash.terminate(); ash.wait(); await_('ash to be down', lambda: not all(host['up'] for host in tw('host list')))
order = run(f'evacuation return {id} --json')
if order.returncode == 1 and not IS_CONTROL: verdict(False, '', f'the return is refused: {order.said}')
id = json.loads(order.stdout)['id']
is_right = until(lambda: (it := tw(f'evacuation show {id}'))['state'] != 'running' or it['blocked'] and it.get('seconds_left') is None, 20)
if is_right: verdict(False, '', 'the return has ended, or gives no estimate')
verdict(True, f'a return that has been blocked for 20 s by a host that is down has {tw(f"evacuation show {id}")["seconds_left"]:.1f} s left')
