"""One client opens 48 connections to its attachment's NBD socket, and keeps 16 small writes going on each, as after a restart of its agent.
The disk has a limit of 300 IOPS, so a write should take under 3 s. But each connection's first write waits until the one before it has been
through the whole queue. The last ones wait for about a minute, although nothing has failed.

    control   each connection has read one block before any writes"""
from rigs.exports_rig import *

# isort: split
import select

site = Site('ash')
tw('disk create db --size 16M --host ash'); tw('disk limit db --iops 300')
uri = tw('disk attach db --host ash')['nbd_socket_uri']
connections, data, first = [open_nbd(uri) for _ in range(48)], nbd.Buffer.from_bytearray(bytearray([1]) * 4096), {}
if IS_CONTROL:
    for connection in connections: connection.pread(4096, 0)
began = time.monotonic()
def note(number, error): assert not error.value; first.setdefault(number, time.monotonic() - began); return 1
while len(first) < len(connections) and time.monotonic() < began + 200:
    for number, connection in enumerate(connections):
        while connection.aio_in_flight() < 16: connection.aio_pwrite(data, 4096 * number, completion=lambda error, number=number: note(number, error))
    select.select([connection.aio_get_fd() for connection in connections], [], [], 1)
    for connection in connections: connection.poll(0)
waited = time.monotonic() - began
story = f'the last connection waited {waited:.0f} s for its first reply, and {sum(it > 30 for it in first.values())} of {len(connections)} waited for over 30 s'
verdict(waited > 30, story, story)
