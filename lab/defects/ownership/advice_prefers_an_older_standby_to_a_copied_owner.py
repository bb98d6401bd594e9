"""A guest flushes writes while its async standby's host is down. The owner's agent is killed, and its files are copied with `cp -a`, as when a failing drive is exchanged.
The disk waits, which is right. But the owner, which has every flushed write, is listed at "sequence 0", and the alert says that the standby is "the newest copy that is known".
The alert's command then serves a disk without those writes. It also prints "db, waiting", and the advice to run it.

Right: the advice does not call the standby the newest, or gives no single command. With `control`, the standby has caught up first."""
import re

from rigs.oncall_rig import *

cluster('ash birch cedar')
tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB); tw('standby add db --to cedar'); current('db'); time.sleep(2)
if not CONTROL: down('cedar', 'stop')
for _ in range(50): put('db', b'B' * MIB)
time.sleep(3); down('ash', 'kill')
sh(f'cd {ROOT}/ash && cp -a copies new && rm -r copies && mv new copies')
up('ash')
if not CONTROL: up('cedar')
time.sleep(9); say('alerts'); say('disk show db')
assert any('force-start' in message for *_, message in alerts())
advice = [found[1] for *_, message in alerts() if (found := re.search(r'`tidewater (disk force-start db --use [a-z]+)`', message))]
if not advice: verdict(False, '', 'the alert gives no single command')
say(advice[0]); assert serving('db')
has = letters(contents('db'))
verdict(has != 'BAAA', f'the guest had flushed BAAA, which the owner had. The copy that the alert called the newest has {has}', f'the disk has {has}')
