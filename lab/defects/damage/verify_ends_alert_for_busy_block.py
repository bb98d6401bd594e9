"""`disk verify` says that the copies are equal, and ends `copy_differs`, while the damage that it found before is still there.

The standby's drive has damaged two sectors in the second half of one block. A verification finds that. The guest then keeps rewriting the first sector
of that block, as a database does with a control file. Only that sector is mirrored, but the next verification leaves out the whole block.
No repair is ever asked for. The standby is promoted, and the guest reads wrong bytes."""
from rigs.mirrors import *
from rigs.hidden_damage import damage_unnoticed
start()
tw('disk create db --size 16M --host ash'); data = fill('ash', 'db', 16 * MIB)
tw('standby add db --to birch --sync'); current('db')
AT = 5 * MIB
damage_unnoticed(path_of('db', 'birch'), AT + 2048)
code, result, _ = run('disk verify db'); print('verify, guest idle: exit', code, result['compared']); assert code == 1
writer = guest('ash', 'db', f'--rw=write --bs=512 --offset={AT} --size=512 --iodepth=1 --fsync=1', 60)
time.sleep(1); assert writer.poll() is None
for attempt in range(1, 21):
    code, result, error = run('disk verify db')
    if code == 0: break
print(f'verify number {attempt}, guest busy: exit', code, result['compared'] if result else error)
writer.terminate(); writer.wait(); time.sleep(1); print('alerts:', alerts())
kill('ash')
promoted, _, error = run('standby promote db'); print('promote: exit', promoted, error)
is_wrong = promoted == 0 and conn('birch', 'db').pread(2048, AT + 2048) != data[AT + 2048:AT + 4096]
verdict(is_wrong, 'verify ended the alert for a standby that still differs; it was promoted, and flushed data reads wrong', 'the standby was either whole or refused')
