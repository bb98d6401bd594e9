"""A VM uses its attachment over TCP, and is booted on a second machine with the same export. That one must not write beside it (P128).
Its write waits, fails once the first has written again, and lands if the first has gone."""

import socket
import time

import nbd
from rigs import hosts_rig as rig

rig.agent("a")
rig.agent("b")
rig.start()
rig.create("db", "a")
rig.sh("ip address add 10.9.0.1/32 dev lo; ip address add 10.9.0.2/32 dev lo")
EXPORT = rig.tw("disk attach db --host b")["nbd_export"]


def boot(number):
    link = nbd.NBD()
    link.set_export_name(EXPORT)
    link.connect_socket(socket.create_connection(("127.0.0.1", 7602), source_address=(f"10.9.0.{number}", 0)).detach())
    return link


def outcome(cookie, seconds):
    "True once the second machine's write has landed, False after an error, or None if there is no answer."
    end = time.monotonic() + seconds
    try:
        while not second.aio_command_completed(cookie):
            if time.monotonic() > end:
                return None
            second.poll(20)
    except nbd.Error:
        return False
    return True


def write_and_wait():
    cookie = second.aio_pwrite(b"2" * 4096, 0)
    if outcome(cookie, 2) is not None:
        rig.verdict(True, "the second machine's write has not waited for the first")
    return cookie


first = boot(1)
first.pwrite(b"1" * 4096, 0)
second = boot(2)
waiting = write_and_wait()
rig.await_("the alert", lambda: any(it["kind"] == "second_writer" for it in rig.alerts()))
first.pwrite(b"3" * 4096, 0)
if outcome(waiting, 30) is not False or first.pread(4096, 0) != b"3" * 4096:
    rig.verdict(True, "the waiting write has not failed, although the first machine has written again")
waiting = write_and_wait()
time.sleep(3)
first.shutdown()
rig.verdict(outcome(waiting, 30) is not True, "a write does not land once the first machine has gone", "one machine has written at a time")
