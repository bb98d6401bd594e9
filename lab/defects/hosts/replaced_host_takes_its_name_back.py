"""ash dies, and a new machine is installed under its name. The old one is powered on again and is turned away, but systemd starts its agent
again every second. The new ash is then cut off from the controller for a few seconds, which is harmless on any other day. The old machine takes the name
back, and the new ash's agent stops when it is next heard, so that its guest loses its disk."""
from rigs.controllers import *
controller()
relay = HttpRelay()
def start(data, n, *options):
    return spawn([BIN, 'agent', '--name', 'ash', '--rack', 'rash', '--data', f'{ROOT}/{data}', '--listen', f'{IP}:750{n}', '--nbd', f'{IP}:760{n}', *options], data)
old = start('old-ash', 1); hosts_up('ash'); old.kill(); await_down('ash')
new = start('new-ash', 2, '--controller', relay.address); agents['ash'] = dict(n=2, p=new); hosts_up('ash')
tw('disk create db --size 16M --host ash'); write('ash', 'follow/db', 0x55)
# The operator who starts the old machine's agent by hand, or reboots that machine, gets round the unit's RestartPreventExitStatus.
old = start('old-ash', 1); old.wait(30)
relay.on_request = lambda line: 'hold'
await_down('ash')
old = start('old-ash', 1); time.sleep(3)
relay.on_request = lambda line: None
time.sleep(12)
state = f'exit codes: the old machine {old.poll()}, the new one {new.poll()}'
verdict(old.poll() is None or new.poll() is not None or read('ash', 'db') != 0x55, f'the machine that was replaced has taken its name back; {state}', state)
