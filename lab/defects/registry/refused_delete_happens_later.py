"""`disk delete db` is given by mistake for an attached disk. Its first try is delayed on the way to one controller, together with the end
of its connection. The command tries the next address, is refused, and exits 1. A refused retry is meant to be stored, so that the
earlier try can never take effect. This refusal comes from a check before that step, and is not stored. The VM is later shut down and
detached, the first try arrives, and the disk and its data are deleted."""
from rigs.controllers import *
start('ash')
tw('disk create db --size 16M --host ash'); write('ash', 'db', 7); tw('disk attach db --host ash')
relay, is_slow = HttpRelay(), False
def slow_from_the_deletion_on(line):
    global is_slow
    is_slow |= line.startswith('DELETE')
    return 'hold' if is_slow else None
relay.on_request, relay.close_delay = slow_from_the_deletion_on, 10
result = run('disk delete db', env=dict(ENV, TIDEWATER_CONTROLLER=f'{relay.address},{IP}:7400'))
print('disk delete: exit', result.returncode, result.stderr.strip())
assert result.returncode in (1, 3)
tw('disk detach db --host ash')
relay.on_request = lambda line: None
is_deleted = until(lambda: not tw('disk list'), 12, 0.2)
verdict(result.returncode == 1 and is_deleted, 'a `disk delete` that had exited 1 deleted the disk later', 'the refused deletion never happened')
