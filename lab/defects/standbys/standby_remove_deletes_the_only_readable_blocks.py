"""A verification has found that the owner cannot read a block, and `copy_error` says "the standby may have the only copy of them".
`standby remove`, which the runbook and `standby_shares_rack` give as the way to put a standby elsewhere, then exits 0 with no warning and deletes that copy.

It would be right to refuse, or to keep the copy, as happens when the owner's host is down. With `control`, the standby is promoted first."""
from rigs.sector_rig import *

cluster('birch cedar'); faulty = faulty_ash()
tw('disk create db --size 16M --host ash'); put('db', b'A' * 16 * MIB); tw('standby add db --to birch --sync'); current('db'); time.sleep(2)
spoil(faulty, 'db', 8 * MIB); current('db')
say('disk verify db'); assert until(lambda: any(kind == 'copy_error' for kind, _, _ in alerts()), 10, .2); say('alerts')
if CONTROL: say('standby promote db')
say('standby remove db'); time.sleep(8); say('alerts')
read = within(30, lambda: bytes(guest('db').pread(4096, 8 * MIB)))
verdict(read != b'A' * 4096 and not images('birch'), f'the standby was deleted, and the owner answers: {read}', 'the block still exists')
