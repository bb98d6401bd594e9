"""A restored registry forgets that a standby differs, because only the registry knew. The standby is promoted, and the guest reads wrong
bytes. docs/reliability.md admits this. Both hosts stay up through the restore, and both took part in the verification.
With the argument `down`, the owner's agent is stopped for the restore instead, so that nothing in its memory can tell."""
from rigs.mirrors import *
from rigs.hidden_damage import damage_unnoticed
start(); controller = procs[0]
def restart_controller(meanwhile, stops_owner=False):
    global controller
    if stops_owner: stop('ash')
    controller.terminate(); controller.wait(); sp.run(meanwhile, shell=True, check=True, cwd=ROOT)
    controller = spawn([BIN, 'controller', '--listen', f'{IP}:7400', '--store', f'{ROOT}/ctl'], 'ctl')
    if stops_owner: time.sleep(3); agent('ash')
    time.sleep(3); current('db'); until(lambda: standby('db')['can_promote'], 20)
tw('disk create db --size 16M --host ash'); data = fill('ash', 'db', 16 * MIB); tw('standby add db --to birch --sync'); current('db')
restart_controller('cp -a ctl backup')
damage_unnoticed(path_of('db', 'birch'), 5 * MIB)
assert run('disk verify db')[0] == 1 and until(lambda: 'copy_differs' in alerts(), 5)
restart_controller('rm -r ctl; cp -a backup ctl', sys.argv[1:] == ['down']); print('alerts after the restore:', alerts())
kill('ash')
code, _, error = run('standby promote db'); print('promote: exit', code, error)
wrong = len(wrong_blocks(read_all('birch', 'db'), data)) if code == 0 else 0
verdict(wrong, f'a standby that was known to differ was promoted, and {wrong} flushed block reads wrong', 'the promotion was refused, or the standby was whole')
