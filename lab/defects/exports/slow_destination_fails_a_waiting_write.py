"""A plain write waits for a client at another address, while the disk moves. The destination pauses for 1.25 s just as the source's gate has closed.
The source then hands the disk over without the write's ticket, and the write fails although nobody else has written (P26, P56). It needs a debug build."""
import socket

from rigs.hosts_rig import *

ENV['TIDEWATER_STALL_DIR'], stall = ROOT, f'{ROOT}/source-before-go'
agent('a'); agent('b')
controller = start()
create('db', 'a')
sh('ip address add 10.9.0.1/32 dev lo; ip address add 10.9.0.2/32 dev lo')


def client(number):
    link = nbd.NBD()
    link.set_export_name('follow/db')
    link.connect_socket(socket.create_connection(('127.0.0.1', 7601), source_address=(f'10.9.0.{number}', 0)).detach())
    return link


first, second = client(1), client(2)
first.pwrite(b'1' * 4096, 0)
cookie = second.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b'2' * 4096)), 0)
await_('the write to wait', lambda: any(it['kind'] == 'second_writer' for it in tw('alerts')))
sh(f'echo 60000 > next && mv next {stall}')
move = spawn(f'{BIN} move start db --to b --wait', 'move')
await_('the drain', lambda: not os.path.exists(stall))
agents['b'].send_signal(signal.SIGSTOP)
sh(f'touch {stall}.end')
time.sleep(1.25)
agents['b'].send_signal(signal.SIGCONT)
assert move.wait(120) == 0
first.shutdown()
end = time.monotonic() + 60
try:
    while not second.aio_command_completed(cookie):
        assert time.monotonic() < end, 'the write got no answer'
        second.poll(100)
except nbd.Error as error:
    verdict(True, f'the write has failed although nobody else had written: {error}')
verdict(second.pread(4096, 0) != b'2' * 4096, 'the write was acknowledged, but has not landed', 'the write has landed')
