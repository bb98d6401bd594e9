"""The runbook's two commands for a kept copy read another copy, and then delete the kept one (P8).

A copy with the only good version of a block is kept on birch, and the disk gets a new standby beside it. While the owner's host is down, an operator does as
`copy_kept` says. `disk recover --from birch` reads the standby, and `disk discard-copy` deletes the kept copy. With `control`, the owner stays up."""
from rigs.operator_rig import *
begin('ash', 'birch', 'cedar')
good = os.urandom(4 << 20); tw('disk create db --size 4M --host ash'); put('db', good); protect('db', 'birch', '--sync'); time.sleep(2)
with open(image('ash'), 'r+b') as f: f.seek(2 << 20); f.write(b'x' * 4096); f.flush(); os.fsync(f.fileno())
assert run('disk verify db').returncode == 1
tw('standby remove db'); assert until(lambda: 'copy_kept' in alerts(), 10)
tw('move start db --to cedar --wait'); protect('db', 'birch'); put('db', good[:4096]); time.sleep(2)
if not CONTROL: kill('cedar'); assert until(lambda: 'host_down' in alerts(), 30)
print(tw('disk recover db --as found --from birch')['recovered_from'])
discard = run('disk discard-copy db --host birch'); time.sleep(2)
is_left = any(open(path, 'rb').read() == good for path in glob.glob(f'{ROOT}/*/copies/*/image.raw'))
print('discard-copy exited', discard.returncode, discard.stderr)
verdict(not is_left, 'the kept copy was deleted, and the recovered disk is from another', 'what the kept copy held is still there')
