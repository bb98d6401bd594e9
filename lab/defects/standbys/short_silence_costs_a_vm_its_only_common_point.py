"""A protected VM has the disks a and b on ash, and their standbys on birch. It gains a large disk c, and `vm protect --to cedar` protects all three there.
The documents say that the old standbys stay until cedar has a common point, and that `vm recover --partial` uses them meanwhile.

While c is seeded, birch's agent is paused for six seconds. The leader at once lets cedar's copies of a and b take over, although they have no common point,
and birch's are retired. When ash dies, `vm recover --partial` is refused, although birch and cedar are both up.
It would be right to keep the old standbys, at least for --replace-standby-after (P38, P47). The control leaves the pause out. `restart` restarts the agent instead."""
import sys

from rigs.probe_rig import *

ash, birch, cedar = fleet()
data = {name: make(name, ash, 1, flags='--vm web') for name in 'ab'}
tw('vm protect web --to birch'); assert until(lambda: is_current('a') and is_current('b'))
make('c', ash, 200, flags='--vm web')
ash.inside('tc qdisc replace dev eth0 root tbf rate 30mbit burst 128k latency 20ms')  # So that c takes as long as a large disk would.
def state(): return [(d['name'], d['standby']['host'], d['standby']['moving_to'], d['standby']['state']) for d in tw('disk list') if d['standby']]
tw('vm protect web --to cedar'); time.sleep(8); tw('vm recover web --as before --partial'); say(state())
for name in 'ab': tw(f'disk delete before-{name}')
if 'restart' in sys.argv: stop(birch); time.sleep(6); birch.start()
elif 'control' in sys.argv: time.sleep(6)
else: birch.signal(signal.SIGSTOP); time.sleep(6); birch.signal(signal.SIGCONT)
assert until(lambda: is_up(birch)); time.sleep(5); say(state(), copies('a'), kinds()); assert show('c')['standby']['bytes_remaining'] > 0
ash.power_off(); assert until(lambda: not is_up(ash)); answer = ask('vm recover web --as new --partial')
if answer.code == 0: assert all(contents(f'new-{name}') == data[name] for name in 'ab'); leave(0, f'ok: the VM was recovered on {answer.value["recovered_from"]["host"]}')
leave(1, f'DEFECT: birch and cedar are up, but `vm recover --partial` gives {answer}')
