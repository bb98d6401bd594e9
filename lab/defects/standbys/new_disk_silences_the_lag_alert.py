"""A protected VM has the disks a and b on ash, and their standbys on birch. It gains a disk c, and `vm protect --to cedar` protects all three there.
Until cedar has been seeded, the VM's only common point is the one on birch. That stands still, as the documents say, and its lag is reported to grow.

No `standby_lag` fires, however long the seeding takes. `vm recover --partial` shows that the point is really that old.
It would be right to raise the alert (B5, P40), or to keep that point current. The control protects c on birch, and the same lag then raises the alert."""
import sys

from rigs.probe_rig import *

ash, birch, cedar = fleet()
for name in 'ab': make(name, ash, flags='--vm web')
tw('vm protect web --to birch'); assert until(lambda: is_current('a') and is_current('b'))
make('c', ash, 100, flags='--vm web'); guest = Writer(follow('a'), pause=0.05)
ash.inside('tc qdisc replace dev eth0 root tbf rate 20mbit burst 128k latency 20ms')  # So that c takes as long as a large disk would.
time.sleep(2); tw('vm protect web --to ' + ('birch' if 'control' in sys.argv else 'cedar')); began, seen, written = now(), set(), {}
while now() - began < 20: time.sleep(0.5); seen |= {kind for kind, _ in kinds()}; written[guest.n] = now()
shown = show('a')['standby']; say(shown, tw('vm show web').get('protection'), seen); assert show('c')['standby']['state'] == 'seeding'
asked = now(); made = tw('vm recover web --as old --partial'); kept = struct.unpack('<Q', contents('old-a')[:8])[0]
age = asked - min([at for n, at in written.items() if n > kept], default=asked); say(made['recovered_from'], f'write {kept} of {guest.n}')
if age > 8 and 'standby_lag' not in seen: leave(1, f'DEFECT: the common point is {age:.0f} s old and the lag is shown as {shown["lag_seconds"]:.0f} s, but no standby_lag has fired. Alerts: {sorted(seen)}')
leave(0, f'ok: the common point is {age:.0f} s old. Alerts: {sorted(seen)}')
