"""A sync standby's dead host is removed. The command in the alert `standby_lost` lacks `--sync`, so it gives the disk an
asynchronous standby, which cannot fail over, and the alert ends.

Right: the alert's command keeps the mode. In the control the operator thinks of `--sync`."""

from rigs.cluster import *

agents = {name: agent(name, size='100M') for name in ('ash', 'birch', 'cedar')}
start()
create('db', 'ash', 4); protect('db', 'birch')
agents['birch'].kill()
await_('the alert', lambda: any(it['kind'] == 'host_down' for it in tw('alerts')))
tw('host remove birch')
alert = await_('standby_lost', lambda: next((it for it in tw('alerts') if it['kind'] == 'standby_lost'), None))
command = alert['message'].split('`')[1].removeprefix('tidewater ')
tw('standby add db --sync' if IS_CONTROL else command)
await_('the standby', lambda: show('db')['standby']['state'] == 'current' and not tw('alerts'))
standby = show('db')['standby']
verdict(standby['mode'] != 'sync', f'the alert gave `{command}`. No alert fires now, and the disk cannot fail over: {standby["promotion_obstacle"]}', 'the new standby is sync')
