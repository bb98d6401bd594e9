"""A standby's host hangs just as its owner asks which snapshots it holds, and then loses power, so that no reset comes. Once it is back, it must
get the next snapshot without waiting for the old connection to time out. The control leaves out the hang and the power cut."""
from rigs.hosts import *

ctl, ash, birch = Host('ctl', 'controller'), Host('ash'), Host('birch')
start_all(); create(ash); protect(birch, '')
def holders(name): return [host for it in tw('snapshot list db') if it['name'] == name for host in it['disks'][0]['hosts']]
def is_asked(): return all(not line.startswith('0') for line in birch.inside('ss -Htn state established sport 7500').splitlines())
tw('snapshot create db --name first'); assert until(lambda: 'birch' in holders('first'))
if 'control' not in sys.argv:
    birch.signal(signal.SIGSTOP); taking = background(run, 'snapshot create db --name second')
    until(is_asked, 10); time.sleep(0.5)
    birch.power_off(); birch.power_on(); taking.join()
assert until(is_current, 60) and until(lambda: holders('third') or tw('snapshot create db --name third'))
verdict(not until(lambda: 'birch' in holders('third'), 20), 'a standby that is current has not been sent a snapshot for 20 s', 'the standby has the new snapshot')
