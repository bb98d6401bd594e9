"""A client has written through a plain export. Its agent is restarted in good order, and the client opens the same export again at once, as one
that reconnects by itself does. It reads, and stays connected. A client at another address writes. That write must wait, or else the first
client must get only errors from then on (P56).

  forwarded  Another host owns the disk.
  libnbd     The client has the handshake of plain libnbd, and is reconnected by its program.
  control    The agent is not restarted.
"""

import socket
import sys
import time

import nbd
from rigs import hosts_rig as rig

rig.agent("a")
rig.agent("b")
rig.start()
rig.create("db", "b" if "forwarded" in sys.argv else "a")
rig.sh("ip address add 10.9.0.1/32 dev lo; ip address add 10.9.0.2/32 dev lo")


def boot(number):
    link = nbd.NBD()
    link.set_export_name("follow/db")
    # This makes its handshake that of QEMU. Plain libnbd is known never to reconnect by itself.
    if "libnbd" not in sys.argv:
        link.add_meta_context("base:allocation")
    link.connect_socket(socket.create_connection(("127.0.0.1", 7601), source_address=(f"10.9.0.{number}", 0)).detach())
    return link


def reconnect():
    try:
        return boot(1)
    except (OSError, nbd.Error):
        return None


first = boot(1)
first.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
if not rig.IS_CONTROL:
    rig.stop("a")
    rig.agent("a")
    first = rig.await_("the restart", reconnect)
assert first.pread(4096, 0) == b"1" * 4096

second = boot(2)
cookie, began, has_landed = second.aio_pwrite(b"2" * 4096, 0, flags=nbd.CMD_FLAG_FUA), time.monotonic(), False
while not has_landed and time.monotonic() < began + 15:
    second.poll(50)
    has_landed = second.aio_command_completed(cookie)
if not has_landed:
    rig.verdict(False, "", "the second client has waited")
second.shutdown()
try:
    found = first.pread(4096, 0)[:1].decode()
    first.pwrite(b"3" * 4096, 4096, nbd.CMD_FLAG_FUA)
except nbd.Error:
    rig.verdict(False, "", "the first client gets errors")
rig.verdict(True, f"a connected client reads {found} where it had flushed 1, and writes on without an error")
