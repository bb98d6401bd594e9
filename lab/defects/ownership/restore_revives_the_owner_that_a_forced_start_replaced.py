"""ash's agent is down when the controller restarts, so its disk waits. The operator starts it from the async standby on cedar, and a guest there flushes writes.
The registry is then lost. The operator starts ash's agent and restores last night's backup. cedar is cut off for a few seconds.
The roll call confirms ash at once, without asking cedar, although the record lists that as the standby. ash serves the old data and takes writes, while cedar does too.

Right: ash serves nothing until cedar has answered. With `control`, the standby is a sync one, and the roll call does wait for it.
With `peers`, cedar is cut off only from the controller. With `race`, nothing delays it, so the outcome is a matter of chance."""
import contextlib
import socket

from rigs.oncall_rig import *

link = threading.Event(); link.set()
def background(work, *arguments): threading.Thread(target=work, args=arguments, daemon=True).start()
def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536): sink.sendall(data)
    with contextlib.suppress(OSError): sink.shutdown(socket.SHUT_RDWR)
def relay(listener, port, is_cut):
    "Passes connections on to `port`. If it `is_cut`, it refuses them while `link` is clear."
    while True:
        near, far = listener.accept()[0], socket.socket()
        if (link.is_set() or not is_cut) and far.connect_ex((IP, port)) == 0: background(pump, near, far); background(pump, far, near)
        else: near.close(); far.close()
background(relay, socket.create_server((IP, 7399)), 7400, True); background(relay, socket.create_server((IP, 7398)), 7502, 'peers' not in sys.argv)
cluster('ash birch'); ext4('cedar'); flags['cedar'] = ['--controller', f'{IP}:7399', '--advertise', f'{IP}:7398']; up('cedar', BIN); hosts_up('cedar')

tw('disk create db --size 4M --host ash'); put('db', b'A' * 4 * MIB)
tw('standby add db --to cedar' + ' --sync' * CONTROL); current('db'); time.sleep(2)
tw(f'registry backup {ROOT}/registry.json')
down('ash', 'stop'); kill(controllers[0]); ctl()
assert until(lambda: disk('db')['waiting'], 30, .2)
assert until(lambda: say('disk force-start db --use cedar').returncode == 0, 20, 1); assert serving('db')
true_guest = conn('cedar', 'follow/db')
def write(handle, letter, mib): handle.pwrite(letter * MIB, mib * MIB); handle.flush(); return 'flushed'
write(true_guest, b'B', 0); time.sleep(2)

if 'race' not in sys.argv: link.clear()
kill(controllers[0]); up('ash'); time.sleep(2 + random.random()); restore_registry(f'{ROOT}/registry.json')
seen = []
def use_ash():
    other = conn('ash', 'follow/db'); seen.append(letters(read_all(other)))
    return seen == ['AAAA'] and write(other, b'C', 1)
hosts_up('ash'); time.sleep(1); outcome = within(4, use_ash); note(seen, outcome); beside = within(2, lambda: write(true_guest, b'D', 2)); say('disk list')
link.set(); time.sleep(10); say('disk show db'); say('alerts')
ending = within(10, lambda: letters(contents('db')))
verdict(seen == ['AAAA'], f'BAAA had been flushed, but a guest on ash read AAAA. Its C was {outcome}. The next write on cedar, a D, was {beside}. The disk now has {ending}', f'nobody read old data, and the disk has {ending}')
