"""The owner's host dies for good, and the agent of its sync standby restarts. The standby's small file `notes` is damaged throughout. Its image and its state are sound, and have every flushed write.

The agent erases the state with its recovery point, so that an owner which is dead can fill the copy again. Nothing is set aside, and no command promotes or recovers the disk's last copy.
With `control` nothing is damaged."""
from rigs.damage_rig import *

hosts('ash birch'); data = make('db'); notes = os.path.dirname(path('db', 'birch')) + '/notes'
H['ash'].kill(); H['birch'].stop(); await_('the silence', lambda: not any(host['up'] for host in tw('host list')))
if not IS_CONTROL:
    with open(notes, 'r+b') as f: f.write(bytes(os.path.getsize(notes)))
H['birch'].boot(); time.sleep(6); say(run('alerts').said)
is_back = do('disk recover db --as new').returncode == 0 or do('disk recover db --as new --from birch').returncode == 0
if not is_back: do('standby promote db')
verdict(not is_back or read_all(H['birch'].connect('follow/new')) != data, 'the last copy has lost its recovery point, and cannot be recovered', 'the standby can be recovered')
