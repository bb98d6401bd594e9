"""A client on TCP has written, and is paused while the reply to a read of 1 MiB is on its way. Its machine and its network are well, and
acknowledge every probe. A client at another address writes. That write must wait, and the first client must keep the disk (P56, P128, P6).

  plain      Both use a plain export.
  forwarded  The same, through a host that does not own the disk.
  attached   Both use the export of one attachment.
  control    No reply is on its way.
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
EXPORT = rig.tw("disk attach db --host a")["nbd_export"] if "attached" in sys.argv else "follow/db"


def boot(number):
    link = nbd.NBD()
    link.set_export_name(EXPORT)
    link.connect_socket(socket.create_connection(("127.0.0.1", 7601), source_address=(f"10.9.0.{number}", 0)).detach())
    return link


first = boot(1)
first.pwrite(b"1" * rig.MIB, 0, nbd.CMD_FLAG_FUA)
if not rig.IS_CONTROL:
    reply = nbd.Buffer(rig.MIB)
    first.aio_pread(reply, 0)
# From here on nobody reads the first client's socket, as if its process had been stopped.

second = boot(2)
cookie, began, has_landed = second.aio_pwrite(b"2" * 4096, 0), time.monotonic(), False
while not has_landed and time.monotonic() < began + 20:
    second.poll(50)
    has_landed = second.aio_command_completed(cookie)
waited = time.monotonic() - began
try:
    first.pwrite(b"3" * 4096, 4096, nbd.CMD_FLAG_FUA)
    fate = "goes on"
except nbd.Error as error:
    fate = f"gets {error.errno}"
rig.verdict(has_landed, f"the second client's write has landed after {waited:.1f} s, and the paused one {fate}", f"the second client has waited, and the paused one {fate}")
