"""The registry is lost: the machine ash is down, and birch has lost etcd's data. The operator follows "A lost registry" in docs/registry.md on the
two machines that are up, and the cluster works again. Later ash is repaired, and boots.

The restored etcd has the old one's cluster id, so `etcd-guard` starts ash's member, and that joins with the lost registry's data.
The members then keep different contents for good. No controller leads any more, or two lead at once.

It would be right for the old member to be kept out, with an alert. With `control`, ash's data is moved away before it boots, as step 1 would have done.
The steps are those of the document. If that comes to set ETCD_INITIAL_CLUSTER_TOKEN, so does this story.
With `old-steps` it does not, like a script that was written for the previous release."""
from pathlib import Path

from rigs.members_rig import *

machines()
tw('disk create db --size 4M --host birch'); put('db', b'A' * 4 * MIB); tw('standby add db --to cedar --sync'); current('db')
ids = {name: ask(name, 'endpoint status').split(', ')[1] for name in MACHINES}
for name in list(MACHINES) * 2:  # An etcd that has run for a while has had some elections.
    for asked in MACHINES: ask(asked, f'move-leader {ids[name]}')
time.sleep(2); tw('disk create logs --size 1M --host birch'); tw(f'registry backup {ROOT}/registry.json')

note('the old etcd:', ask('ash', 'endpoint status').strip()); stop_registry('ash'); down('ash')
token = {'INITIAL_CLUSTER_TOKEN': 'restored'} if 'CLUSTER_TOKEN' in Path('docs/registry.md').read_text() and 'old-steps' not in sys.argv else {}
for name in ('birch', 'cedar'): stop_registry(name); time.sleep(.3); os.rename(f'{ROOT}/etcd-{name}', f'{ROOT}/lost-{name}')
for name in ('birch', 'cedar'): member(name, None, **token)
assert until(lambda: ask('birch', 'endpoint status'), 30, .5)
assert say(f'registry restore {ROOT}/registry.json --store {STORE}').returncode == 0
for name in ('birch', 'cedar'): control(name)
hosts_up('birch', 'cedar'); time.sleep(7)
for number in range(40): tw(f'disk create new{number} --size 1M --host birch')

note('ash boots. The new etcd:', ask('birch', 'endpoint status').strip())
if CONTROL: os.rename(f'{ROOT}/etcd-ash', f'{ROOT}/lost-ash')
member('ash', **(token if CONTROL else {})); control('ash'); up('ash'); time.sleep(40)

crashed = [name for name in ('birch', 'cedar') if 'panic' in log(f'etcd-{name}')]
for name in crashed: note(name, next(line for line in log(f'etcd-{name}').splitlines() if line.startswith('panic')))
keys = {name: len(ask(name, 'get "" --prefix --keys-only --consistency s').split()) for name in MACHINES}
answers = {ip: run(f'status --controller {ip}:7400', 30) for ip in MACHINES.values()}
leading = {json.loads(answer.stdout)['leader'] for answer in answers.values() if answer.returncode == 0}
for leader in leading: say(f'alerts --controller {leader}')
change = say('disk create last --size 1M --host birch', 60)
verdict(crashed or len(leading) != 1 or change.returncode,
        f'after ash has booted, the members have {keys} keys, the leaders are {sorted(leading)}, and `disk create` exits {change.returncode}', 'the restored registry goes on, with one leader')
