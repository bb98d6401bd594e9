"""A host's certificate expires while a move is copying. The connections that are open stay so, and the disk is handed over from a to b. Its guest
needs a new connection, which is refused, so it hangs until the certificate is renewed.
Right: the disk stays on the source, or the guest goes on. Once the certificate is renewed, the move completes.

The arguments are the guest's host, and the host whose certificate expires."""
from rigs.hosts_rig import *

guests_host, expiring = sys.argv[1:3]
del ENV['TIDEWATER_INSECURE']
sh(f'{BIN} tls init ca')
def issue(role, name, options=''): sh(f'{BIN} tls issue ca --role {role} --name {name} --out {name}-tls {options}')
issue('operator', 'olga'); issue('controller', 'one'); ENV['TIDEWATER_TLS'] = f'{ROOT}/olga-tls'
for name in 'abc': issue('host', name); agent(name, f'--tls {ROOT}/{name}-tls')
start(f'--tls {ROOT}/one-tls'); create('db', 'a')
guest = Guest(tw(f'disk attach db --host {guests_host}')['nbd_socket_uri'])
issue('host', expiring, '--valid-for 15s')
move = tw('move start db --to b --hold')['id']; await_('the move', lambda: tw(f'move show {move}')['state'] == 'ready', 12)
def state(): return tw(f'move show {move}')['state']
def has_hung(): return max(guest.worst, guest.waiting()) > 15 or guest.errors
time.sleep(20); spawn(f'{BIN} move complete {move}', 'complete')
if until(has_hung, 35): verdict(True, f'the move is {state()}, and its guest hangs: {guest}')
issue('host', expiring); has_ended = until(lambda: state() in ('completed', 'failed'), 90)
verdict(not has_ended or has_hung(), f'after the renewal the move is {state()}: {guest}', f'the move is {state()}: {guest}')
