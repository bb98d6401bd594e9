"""A protected VM of one disk gains a second, and `vm protect` is run again. protected-vms.md says that the others keep their last point while the new
standby is being seeded. The owner dies meanwhile, and `vm recover --partial` should then recover the first disk. With `control`, the VM had two disks before."""
from rigs.operator_rig import *
begin('ash', 'birch')
old = ['root', 'logs'] if CONTROL else ['root']
for disk in old: tw(f'disk create {disk} --size 1M --host ash --vm web'); put(disk, b'a' * 4096)
tw('vm protect web --to birch')
for disk in old: current(disk)
tw('disk create data --size 64M --host ash --vm web'); put('data', os.urandom(32 << 20)); put('data', os.urandom(32 << 20), 32 << 20); tw('rack set rash --uplink 2MB'); time.sleep(1.5)
tw('vm protect web'); time.sleep(3)
state, is_readable = standby('root')['state'], connect('birch', 'root') is not None
kill('ash'); result = run('vm recover web --as new --partial')
print('the standby of root is', state, '; its export opens:', is_readable, '; exit', result.returncode, result.stderr)
verdict(result.returncode or contents('new-root')[:4096] != b'a' * 4096, '`vm recover --partial` is refused, although the first disk had a point', 'the first disk is recovered')
