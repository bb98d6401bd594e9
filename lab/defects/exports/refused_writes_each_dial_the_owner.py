"""A plain client sends 256 writes at once to an attached disk, through a host that does not own it. That host asks the owner about each of them in turn, on a new connection every time.
New plain clients on that host wait until all have been refused, which has taken 24 s on a busy machine with TLS. Writes that wait together must share a question, and a new connection's must succeed after a detach."""
from rigs.core_rig import *

WRITES = 256
ash, gate = Host('ash'), Host('gate')
start(); tw('disk create db --size 16M --host ash'); tw('disk attach db --host ash')

def accepted():
    names, values = [line.split() for line in sp.check_output([*ash.enter.split(), 'cat', '/proc/net/snmp'], text=True).splitlines() if line.startswith('Tcp:')]
    return int(values[names.index('PassiveOpens')])

def is_refused(cookie):
    try: wait_for(client, cookie, 120)
    except nbd.Error as error: return error.errno == 'EPERM'
    return False

def write(block): return client.aio_zero(4096, 4096 * block)

client = gate.connect('follow/db'); client.set_strict_mode(0); assert is_refused(write(0))
before = accepted()
# The host finds all the writes at once. They are of zeroes, so they fit in its socket.
gate.p.send_signal(signal.SIGSTOP); cookies = [write(block) for block in range(WRITES)]
while client.aio_get_direction() & nbd.AIO_DIRECTION_WRITE: client.poll(100)
gate.p.send_signal(signal.SIGCONT)
assert all(map(is_refused, cookies)); dialled = accepted() - before
tw('disk detach db --host ash'); assert is_refused(write(0)); client = gate.connect('follow/db'); await_('a write', lambda: not is_refused(write(0)))
verdict(dialled > WRITES // 2, f'{WRITES} refused writes took {dialled} connections to the owner', f'{WRITES} refused writes took {dialled} connections')
