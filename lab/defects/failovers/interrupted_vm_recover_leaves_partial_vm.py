"""`vm recover` makes each new disk by a task of its own, and only its HTTP handler deletes the rest when one fails. The controller runs
on the machine of the standbys, and both die when the small disk has been made and the large one has not. They return after the
command has given up. The large disk is then deleted, and the small one stays. The new VM looks whole in `vm show`, raises no alert,
and blocks a second try under its name. With the argument `command`, the command is interrupted and only the agent is restarted."""
from rigs.controllers import *
start('ash birch')
for name, mibs in ('root', 1), ('data', 400):
    tw(f'disk create {name} --size 512M --host ash --vm web')
    h = conn('ash', name); piece = os.urandom(1 << 20)
    for mib in range(mibs): h.pwrite(piece, mib << 20)
    h.flush(); h.shutdown()
tw('vm protect web --to birch'); current('root', 'data')
command = spawn([BIN, 'vm', 'recover', 'web', '--as', 'web2'], 'recover')
assert until(lambda: any('web2-root' in line and 'Claim' in line for line in log('ctl0').splitlines()), 20, 0.001)
time.sleep(0.02)
if sys.argv[1:] == ['command']: command.send_signal(signal.SIGINT); command.wait(); kill_host('birch')
else: kill_host('birch'); kill(controllers[0]); command.wait(); controller()
agent('birch')
print('vm recover: exit', command.returncode)
hosts_up('ash', 'birch'); time.sleep(20)
made = [d['name'] for d in tw('disk list') if d['vm'] == 'web2']
print('web2 has', made, '; alerts:', alerts())
if len(made) == 1: print('a second try:', run('vm recover web --as web2').stderr.strip())
verdict(len(made) == 1, 'the recovered VM was left with one of its two disks', 'the recovered VM has all of its disks or none')
