"""`events --since` never has the end of an alert whose cause goes while no controller leads, and leaves out its next beginning.

birch dies, and `host_down` fires. The leader is killed, and birch returns before the other controller takes over. Later birch dies and returns again.
The history has one alert, from the first death to the second return. Right: two that fire and two that are resolved. The control kills the other controller."""
from rigs.watch_rig import *

for name in ('ash', 'birch'): host(name)
control_plane(''); tw('disk create db --size 16M --host birch')
off('birch'); await_('the alert', alerts); time.sleep(4)
off(next(name for name in PORTS if (name == leader()) != IS_CONTROL)); on('birch'); await_('a leader', leader); time.sleep(15)
if alerts(): cannot('the alert has not ended')
off('birch'); await_('the alert', alerts); time.sleep(3); on('birch'); await_('its end', lambda: not alerts()); time.sleep(3)
history = [it['state'] for it in tw('events --since 1h') if it['kind'] == 'alert' and it['message'].startswith('host_down')]
verdict(history != ['firing', 'resolved'] * 2, f'host_down fired and ended twice, and the history has {history}', f'the history has {history}')
