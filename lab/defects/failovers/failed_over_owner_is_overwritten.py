"""The owner ash crashes, and its sync standby birch is promoted. Before ash is back, birch boots from an old snapshot. Ash now has the
newest data that is left, all of it flushed. But a failover marks the old owner's copy as discarded, so the returning agent makes
it the seed of a new standby. It is not offered as a candidate and is not kept, and the command in the alert overwrites it with the
old data. With the argument `emptied`, birch loses its storage instead, and no command recovers the disk from ash."""
import os, sys
from rigs.sites import *
ash, birch, cedar = Machine('ash', 'agent'), Machine('birch', 'agent'), Machine('cedar', 'controller')
empty = birch.snapshot()
start_all(); create(ash); protect(birch); time.sleep(1)
snapshot = birch.snapshot()
assert ash.write(NEW); time.sleep(2)
ash.kill(); tw('standby promote db'); assert birch.read() == NEW; time.sleep(1)
birch.revert(empty if 'emptied' in sys.argv else snapshot); birch.start(); time.sleep(3)
ash.start(); hosts_up(ash, birch); time.sleep(6)
def images(): return [open(path, 'rb').read(1)[0] for m in (ash, birch) for path in glob.glob(m.dir + '/agent/copies/*/image.raw')]
print('once ash is back, the images hold', images(), '| waiting:', tw('disk show db')['waiting'], '| copies', copies())

if 'emptied' in sys.argv:
    tries = [run(f'disk recover db --as {name} {source}') for name, source in (('one', ''), ('two', '--from ash'))]
    found = [ash.read(export=f'follow/{name}') for name in ('one', 'two')]
    for alert in tw('alerts'): print(' ', alert['kind'], alert['message'])
    verdict(NEW not in found and ash.read(export='follow/db') != NEW, f'ash had a whole copy, and no command recovers it: {[it.stderr.strip() for it in tries]}', 'it can be recovered')
for alert in tw('alerts'):
    if alert['kind'] == 'disk_waiting': print(' ', alert['message']); tw(alert['command'].removeprefix('tidewater '))
until(lambda: tw('disk show db')['standby']['state'] == 'current', 20); time.sleep(3)
state = f'the disk serves {ash.read(export="follow/db")}, the images hold {images()}; copies {copies()}; alerts {alerts()}'
verdict(NEW not in images(), f'{NEW} was flushed, and ash came back with it. Now {state}', state)
