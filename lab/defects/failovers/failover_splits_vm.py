"""A VM's disks fail over all or none, unless a standby's host dies in the last tenth of a second. Here ash is paused and is failed over.
cedar, which has one of the two standbys, stops a whole second before the decision. ash then resumes, and reports both promotions
as ready, because it has not noticed yet. The leader does not ask the standbys again, so it releases both and fences the guest.
One disk goes to birch and the other stays on ash. The command exits 1, and the guest on the healthy ash gets only errors."""
from rigs.controllers import *
start('ash birch cedar')
for name, host in ('root', 'birch'), ('data', 'cedar'):
    tw(f'disk create {name} --size 16M --host ash --vm web'); tw(f'standby add {name} --to {host} --sync'); tw(f'disk attach {name} --host ash')
current('root', 'data')
def send(host, what): agents[host]['p'].send_signal(what)
send('ash', signal.SIGSTOP)
command = spawn([BIN, 'failover', '--host', 'ash'], 'failover')
assert until(lambda: len(tw('move list --active')) == 2, 10)
send('cedar', signal.SIGSTOP); time.sleep(1)
assert all(d['writer'] == 'ash' for d in tw('disk list')), 'the failover was decided before the second had passed'
send('ash', signal.SIGCONT)
command.wait(60)
shown = {d['name']: (d['owner'], 'fenced' if d['writer'] is None else 'attached') for d in tw('disk list')}
print('failover: exit', command.returncode, shown)
verdict(shown['root'][0] != 'ash' and shown['data'][0] == 'ash', "the failover split a VM although the standby's host had stopped over a second before the decision", 'the VM stayed together')
