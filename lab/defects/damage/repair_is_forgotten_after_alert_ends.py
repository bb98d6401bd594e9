"""The verification that follows a repair ends `copy_differs` before the repair has reached the standby, and a restart of the owner
then forgets the repair. The standby is `current`, has no alert, is promoted, and the guest reads wrong bytes.

The standby's drive has damaged each block of 16 MiB, and the link carries 2 MB/s. The operator does what docs/runbook.md says: `disk verify --repair`,
and then `disk verify` "at once". That one leaves out the blocks that are waiting to be sent, and exits 0. The owner's agent is
then restarted in an orderly way. With the argument `dies` there is no restart: the owner dies just after that verification."""
from rigs.mirrors import *
from rigs.hidden_damage import damage_unnoticed
start()
tw('disk create db --size 32M --host ash'); data = fill('ash', 'db', 32 * MIB, 4096)
tw('standby add db --to birch --sync'); current('db')
SLOW = ('--uplink', '2MB', '--compression', 'off')
stop('ash'); agent('ash', *SLOW); time.sleep(3); current('db')
damage_unnoticed(path_of('db', 'birch'), 8 * MIB, 4096)
code, result, error = run('disk verify db --repair'); print('verify --repair: exit', code, result['compared'])
assert code == 1
code, result, error = run('disk verify db'); print('verify: exit', code, result['compared'] if result else error)
if sys.argv[1:] != ['dies']: stop('ash'); agent('ash'); time.sleep(3); until(lambda: standby('db')['state'] == 'current', 30)
shown = standby('db'); print('standby:', shown['state'], 'can_promote', shown['can_promote'], 'alerts', alerts())
kill('ash')
code, _, error = run('standby promote db'); print('promote: exit', code, error)
wrong = len(wrong_blocks(read_all('birch', 'db'), data)) if code == 0 else 0
verdict(wrong, f'the standby was promoted with no alert, and {wrong} flushed blocks read wrong', 'the standby was either whole or refused')
