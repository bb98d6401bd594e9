"""The guest of db runs on ash, and the disk is on birch. ash is paused, and the operator fails it over. The only controller is restarted
just after it has stored that order, and the command's next try reaches it two seconds later. An order from an earlier generation
accepts no more disks, so it ends having done nothing. A disk that is only attached to the host is not listed as refused, so the
command exits 0. The guest was never fenced, and writes when ash wakes up."""
from rigs.controllers import *
start('ash birch')
tw('disk create db --size 16M --host birch')
relay = HttpRelay()
for attempt in range(5):  # The order's first step comes within 50 ms, and the restart must come before it.
    guest = nbd.NBD(); guest.connect_uri(tw('disk attach db --host ash')['nbd_uri']); guest.pwrite(b'x' * 4096, 0)
    agents['ash']['p'].send_signal(signal.SIGSTOP)
    before = log('ctl0').count('is to be failed over'); steps = log('ctl0').count('Fence(')
    is_stored = lambda: log('ctl0').count('is to be failed over') > before
    relay.on_request = lambda line: 'hold' if is_stored() else None
    command = sp.Popen([BIN, 'failover', '--host', 'ash', '--json'], env=dict(ENV, TIDEWATER_CONTROLLER=relay.address), stdout=sp.PIPE, text=True)
    assert until(is_stored, 10, 0.0005)
    kill(controllers[0]); was_in_time = log('ctl0').count('Fence(') == steps
    controller(); time.sleep(2); relay.on_request = lambda line: None
    answer = command.communicate(timeout=60)[0]
    agents['ash']['p'].send_signal(signal.SIGCONT); hosts_up('ash'); time.sleep(1)
    if was_in_time: break
else: raise RuntimeError('the controller was never killed in time')
try: guest.pwrite(b'y' * 4096, 0, nbd.CMD_FLAG_FUA); has_written = True
except nbd.Error: has_written = False
print('failover: exit', command.returncode, ' '.join(answer.split()), '; the old guest has written:', has_written)
verdict(command.returncode == 0 and has_written, '`failover` exited 0, and the guest on the failed host could still write', 'the guest was fenced, or the command did not claim so')
