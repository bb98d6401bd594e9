"""A disk's drive is slow. A tool writes through a plain export on two connections, and closes both. A client at another address then writes through
another host. The owner's agent is killed, and starts again. That client has no rival, so it must only have paused (P6, P56).

  control  The drive is fast, so that the owner has stored the change of writers before its crash.
"""

import socket
import time

import nbd
from rigs import core_rig as rig

ash, birch = rig.Host("ash", drive=True), rig.Host("birch")
rig.start()
rig.tw("disk create db --size 16M --host ash")
rig.sh("ip address add 10.9.0.101/24 dev switch")


def connect(source, host):
    link = nbd.NBD()
    link.set_export_name("follow/db")
    link.connect_socket(socket.create_connection((host.ip, 7600), source_address=(source, 0)).detach())
    return link


earlier = connect("10.9.0.100", ash)
rig.fill(earlier, 1)
tool, client = connect("10.9.0.100", ash), connect("10.9.0.101", birch)
time.sleep(3)

ash.drive["delay_micros"] = 0 if rig.IS_CONTROL else 3_000_000
tool.pwrite(b"1" * 4096, 0)
time.sleep(0.1)
tool.shutdown()
earlier.shutdown()
client.pwrite(b"2" * 4096, 4096)
time.sleep(rig.IS_CONTROL)
ash.p.kill()
ash.drive["delay_micros"] = 0
ash.p.wait()
ash.boot()

errors = []
for _ in range(4):
    try:
        rig.wait_for(client, client.aio_flush(), 60)
        assert client.pread(4096, 4096) == b"2" * 4096
        client.pwrite(b"3" * 4096, 8192)
    except nbd.Error as error:
        errors.append(error.errno)
    time.sleep(2)
rig.verdict(bool(errors), f"the only client gets {errors}", "the client has only paused")
