"""ash is cut off for a while. The operator takes it for dead and installs a new machine under its name, which the controller allows
after 5 s. The old machine's network then returns. Its reports are refused, but an agent that has once been accepted only logs that.
It goes on fetching the orders of `ash` and its compare-and-swaps are accepted, since both go by the name alone. So two machines
make the owner's copy of each new disk on ash, under one copy id, and both claim it. Here the old machine's claim is a second late.
It wins the next epoch with an empty image. The real ash stops serving, and the disk stays down. The write that its guest had
flushed is left only in a kept copy. (With no delay at all, about a third of the new disks on ash never serve.)"""
from rigs.controllers import *
controller()
relay = HttpRelay()
agent('ash', '--controller', relay.address); agent('birch'); hosts_up('ash', 'birch')
relay.on_request = lambda line: 'hold'
await_down('ash')
old = agents['old'] = agents.pop('ash'); agents['ash'] = dict(n=2)
agents['ash']['p'] = spawn([BIN, 'agent', '--name', 'ash', '--rack', 'rash', '--data', f'{ROOT}/new-ash', '--listen', f'{IP}:7502', '--nbd', f'{IP}:7602'], 'new-ash')
hosts_up('ash')
relay.on_request = lambda line: 'hold' if line.endswith(('/swap', '/claims')) else None
time.sleep(5)
tw('disk create db --size 16M --host ash'); write('ash', 'follow/db', 0x55)
time.sleep(1); relay.on_request = lambda line: None; time.sleep(8)
def first_byte(host):
    result = ['no answer']
    def try_to_read():
        try: result[0] = read(host, 'db')
        except nbd.Error: result[0] = 'an error'
    thread = threading.Thread(target=try_to_read, daemon=True); thread.start(); thread.join(5)
    return result[0]
shown, on_new, on_old = disk('db'), first_byte('ash'), first_byte('old')
print('epoch:', shown['epoch'], '; copies:', [(c['host'], c['role'], c['problem']) for c in shown['copies']], '; alerts:', alerts())
print(f'the flushed byte was {0x55}. The registered ash reads: {on_new}. The machine that was replaced reads: {on_old}')
verdict(on_new != 0x55 or on_old == 0, 'a machine that the controller has turned away won the next epoch, and the disk no longer serves its flushed write', 'the disk stayed with the registered host')
