"""An async standby's host loses power just as a snapshot is taken. It is `current` again within seconds, but for a minute it is sent no snapshot and cannot be handed the disk,
with no alert (P78: within 30 s of the last fault, moves and standbys advance).

The power fails between the owner's question about snapshots and its answer, which the story arranges by freezing the agent for a moment. With `control` only the standby's agent dies,
so its connections are closed."""
from rigs.core_rig import *

ash, birch = Host('ash'), Host('birch')
start()
def holders_of(name): return next((it['disks'][0]['hosts'] for it in tw('snapshot list db') if it['name'] == name), [])
def is_current(): return show('db')['standby']['state'] == 'current'
tw('disk create db --size 16M --host ash'); guest = ash.connect('follow/db'); fill(guest, 4); tw('standby add db'); await_('the standby', is_current)
tw('snapshot create db --name old'); assert holders_of('old') == ['ash', 'birch']
birch.p.send_signal(signal.SIGSTOP); order = spawn([BIN, *['snapshot', 'create', 'db', '--name', 'new']], 'order'); time.sleep(0.5)
if IS_CONTROL: birch.kill()
else: sh('ip link set birch nomaster'); birch.power_off(); sh('ip link set birch master switch')
birch.boot(); back = time.time(); fill(guest, 4); assert order.wait() in (0, 3) and 'ash' in holders_of('new')
until(lambda: 'birch' in holders_of('new'), back + 35 - time.time()); hosts, firing = holders_of('new'), alerts(); assert is_current()
began = time.time(); done = run('standby promote db', 90); seconds = time.time() - began
verdict('birch' not in hosts or done.returncode, f'35 s after its return the standby was current, lacked the snapshot, and had the alerts {firing}. `standby promote` then took {seconds:.0f} s, and exited {done.returncode}',
        'the standby has the snapshot, and was promoted')
