"""What the stories about runs and handovers share: hypervisors on each protocol, and the operator's steps of docs/guests.md.

Each story is a table of cases. `STORY.py CASE PROTOCOL` plays one in a cluster of its own. Without a protocol it plays
the case on all its protocols side by side, and without a case it plays them all."""

import contextlib
import copy
import json
import os
import select
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import nbd

from rigs import loopback, vguest
from rigs.loopback import run, show, tw, until, verdict

HOSTS = ("ash", "birch", "cedar", "dogwood")
VHOST = ("vhost",)
# Only on these does the agent know one hypervisor from another.
SOCKETS = ("vhost", "nbd")
ALL = ("vhost", "nbd", "tcp")
PROTOCOL = sys.argv[2] if len(sys.argv) > 2 else None
# The block that guests contend for. It lies beyond the first 4 KiB, which a successor may read.
BLOCK = 2

Attachment = dict[str, Any]


@dataclass
class Memory:
    """What a migration or a save takes along, with the name of the run that it comes from."""

    run: str | None
    rings: Any = None
    # The name that its run has got by ending with the save. A copy of a guest that runs on has none.
    name: str | None = None


class Hypervisor:
    """One process that has been started on an attachment. Like QEMU, it keeps trying to reconnect for its requests."""

    # How long a request may take, unless a case says otherwise.
    seconds: float

    def __init__(self, attachment: Attachment) -> None:
        self.attachment = attachment
        self.disk: str = attachment["disk"]
        self.host: str = attachment["host"]
        self.run: str | None = None
        self.is_paused = True
        self.reconnect()

    def reconnect(self) -> bool:
        """Returns whether the agent has let it in."""
        raise NotImplementedError

    def request(self, block: int, value: int | None, seconds: float) -> int | None:
        """Reads the block, or writes and flushes it. Returns its value, or None after an error or with no answer."""
        raise NotImplementedError

    def quit(self) -> None:
        raise NotImplementedError

    def resume(self) -> None:
        self.is_paused = False

    def pause(self) -> None:
        self.is_paused = True

    def memory(self) -> Memory:
        return Memory(self.run)

    def load(self, memory: Memory) -> None:
        """Takes over a guest's memory, and leaves the guest paused."""

    def reads(self, block: int = BLOCK, seconds: float | None = None) -> int | None:
        self.resume()
        return self.request(block, None, seconds or self.seconds)

    def writes(self, value: int, seconds: float | None = None) -> bool:
        self.resume()
        return self.request(BLOCK, value, seconds or self.seconds) is not None

    def save(self) -> Memory:
        self.pause()
        memory = self.memory()
        self.quit()
        memory.name = ended_run(self.disk)
        return memory

    def shut_down(self) -> None:
        self.pause()
        self.quit()


class Vhost(Hypervisor):
    seconds = 10

    def __init__(self, attachment: Attachment) -> None:
        self.guest = vguest.Guest(size=16, slot_bytes=4096)
        super().__init__(attachment)

    def is_connected(self) -> bool:
        connection = self.guest.socket
        return bool(connection) and not select.select([connection], [], [], 0)[0]

    def reconnect(self) -> bool:
        if not self.is_connected():
            self.guest.close()
            try:
                self.guest.connect(self.attachment["socket"], start=not self.is_paused)
            except OSError:
                self.guest.close()
        return self.is_connected()

    def resume(self) -> None:
        if self.is_paused and self.reconnect():
            with contextlib.suppress(ConnectionError):
                self.guest.start()
        super().resume()

    def pause(self) -> None:
        if not self.is_paused and self.is_connected():
            with contextlib.suppress(ConnectionError):
                self.guest.stop()
        super().pause()

    def memory(self) -> Memory:
        guest = self.guest
        driver = copy.deepcopy((guest.offered, guest.taken, guest.pending))
        return Memory(self.run, (guest.ram[:], driver))

    def load(self, memory: Memory) -> None:
        guest = self.guest
        guest.ram[:], driver = memory.rings
        guest.offered, guest.taken, guest.pending = copy.deepcopy(driver)

    def succeeds(self, request: vguest.Request, end: float) -> bool:
        while self.guest.wait(request, 0.2) is None and time.time() < end:
            self.reconnect()
        return request.status == vguest.OK

    def request(self, block: int, value: int | None, seconds: float) -> int | None:
        guest, offset, end = self.guest, block * 4096, time.time() + seconds
        self.reconnect()
        if value is None:
            read = guest.submit(vguest.READ, offset, length=4096)
            return read.data[0] if self.succeeds(read, end) else None
        write = guest.submit(vguest.WRITE, offset, bytes([value]) * 4096)
        if not self.succeeds(write, end):
            return None
        assert self.succeeds(guest.submit(vguest.FLUSH), end + seconds), "no flush"
        return value

    def quit(self) -> None:
        guest, inflight = self.guest, self.guest.inflight
        guest.quit()
        # Some cases have hundreds of hypervisors, and `select` takes only 1,024 descriptors.
        guest.ram.close()
        for descriptor in (
            guest.file,
            *guest.kicks,
            *guest.calls,
            *(inflight[1] if inflight else ()),
        ):
            os.close(descriptor)


class Nbd(Hypervisor):
    """It uses the attachment's Unix socket, or the agent's port if the protocol is `tcp`."""

    seconds = 4

    def __init__(self, attachment: Attachment) -> None:
        self.process = vguest.Process()
        self.handle: nbd.NBD | None = None
        super().__init__(attachment)

    def is_connected(self) -> bool:
        try:
            while self.handle and self.handle.poll(0):
                pass
        except nbd.Error:
            return False
        return bool(self.handle) and self.handle.aio_is_ready()

    def reconnect(self) -> bool:
        if self.is_connected():
            return True
        self.handle = None
        with contextlib.suppress(OSError, nbd.Error):
            handle, end = nbd.NBD(), time.time() + 5
            handle.set_strict_mode(0)
            if PROTOCOL == "tcp":
                handle.aio_connect_uri(self.attachment["nbd_uri"])
            else:
                connection = self.process.connect(self.attachment["nbd_socket"])
                handle.set_export_name(self.attachment["nbd_export"])
                handle.aio_connect_socket(connection.detach())
            while handle.aio_is_connecting() and time.time() < end:
                handle.poll(50)
            if handle.aio_is_ready():
                self.handle = handle
        return self.is_connected()

    def request(self, block: int, value: int | None, seconds: float) -> int | None:
        if not until(self.reconnect, seconds, 0.2):
            return None
        if value is None:
            return loopback.reads(self.handle, block, seconds)
        return value if loopback.writes(self.handle, value, block, seconds) else None

    def quit(self) -> None:
        self.handle = None
        self.process.end()


def command(line: str) -> Any:
    """Returns what the command has printed, or None if it was refused."""
    done = run(line)
    print(f"`{line}` exits {done.returncode}", done.stderr.strip())
    assert done.returncode in (0, 1), "the outcome is unknown"
    return None if done.returncode else json.loads(done.stdout)


def create(owner: str = "ash", disk: str = "db", size: str = "16M") -> None:
    tw(f"disk create {disk} --size {size} --host {owner}")


def attach(host: str, flags: str = "", disk: str = "db") -> Attachment:
    return tw(f"disk attach {disk} --host {host} {flags}")


def detach(host: str, flags: str = "") -> None:
    assert until(lambda: tw(f"disk detach db --host {host} {flags}"), 30, 0.5), show()


def launch(attachment: Attachment) -> Hypervisor:
    """Starts a hypervisor with a paused guest. On NBD it reads the first sector, as QEMU does."""
    vm = Vhost(attachment) if PROTOCOL == "vhost" else Nbd(attachment)
    if isinstance(vm, Nbd) and vm.is_connected():
        vm.request(0, None, vm.seconds)
    return vm


def boot(host: str, value: int, flags: str = "", disk: str = "db") -> Hypervisor:
    """Boots the disk's rightful VM, which writes and flushes `value`."""
    vm = launch(attach(host, flags, disk))
    assert vm.writes(value), f"a VM that has booted on {host} cannot write"
    vm.run = show(disk)["holder"]["run"]
    return vm


def receive(disk: str, host: str, flags: str) -> Hypervisor | None:
    """Makes a successor and starts its hypervisor. Returns None if the successor is refused."""
    attachment = command(f"disk attach {disk} --host {host} {flags}")
    if not attachment:
        return None
    vm = launch(attachment)
    vm.run = show(disk)["successor"]["run"]
    return vm


def expect(source: Hypervisor, host: str) -> Hypervisor:
    """Begins a migration that must not be refused."""
    destination = receive(source.disk, host, f"--successor --from {source.run}")
    assert destination, "the migration is refused"
    return destination


def switch(source: Hypervisor, destination: Hypervisor) -> None:
    source.pause()
    destination.load(source.memory())


def hand_over(run_name: str | None, destination: Hypervisor) -> bool:
    origin = f"--from {run_name}" if run_name else ""
    line = f"disk handover {destination.disk} --to {destination.host} {origin}"
    return command(line) is not None


def complete(source: Hypervisor, destination: Hypervisor) -> Hypervisor:
    """Ends a migration. The guest arrives even if the handover is refused, and is left paused."""
    switch(source, destination)
    hand_over(source.run, destination)
    source.quit()
    return destination


def migrate(source: Hypervisor, host: str) -> Hypervisor:
    return complete(source, expect(source, host))


def ended_run(disk: str = "db") -> str:
    """Waits for the name under which the memory of the holder's latest run is restored."""
    assert until(lambda: "ended_run" in show(disk)["holder"], 10, 0.02), show(disk)
    return show(disk)["holder"]["ended_run"]


def receive_saved(memory: Memory, host: str) -> Hypervisor | None:
    """Like `receive`, for a restore. A script that has kept no name tries the run's own. On vhost-user, where the agent
    sees the memory, it then tries the name that the disk's latest run has now."""
    vm = receive("db", host, f"--resume {memory.name or memory.run}")
    if not vm and not memory.name and PROTOCOL == "vhost":
        vm = receive("db", host, f"--resume {ended_run()}")
    return vm


def restore(memory: Memory, host: str) -> Hypervisor | None:
    """Returns the restored VM, which is paused, or None if its memory is refused."""
    await_end_of_run()
    vm = receive_saved(memory, host)
    if vm:
        vm.load(memory)
        hand_over(memory.run, vm)
    return vm


def await_end_of_run() -> None:
    """Waits until the registry has no process for the holder. It never learns that a client on TCP has gone."""

    def has_ended() -> bool:
        holder = show().get("holder")
        return not holder or holder["process"] in (None, "remote")

    assert until(has_ended, 10), show()


def restart(host: str) -> None:
    loopback.kill(host)
    loopback.start_agent(host)
    await_agent(host)


def await_agent(host: str) -> None:
    def serves() -> bool:
        return loopback.reads(loopback.connect(host, "follow/db")) is not None

    assert until(serves, 30), f"{host} does not serve the disk"


def restore_registry(backup: str | None) -> None:
    loopback.restore(backup)
    loopback.start_controller()
    await_registry()


def await_registry() -> None:
    loopback.hosts_up(*HOSTS)
    assert until(lambda: show()["serving"] and not show()["waiting"], 30), show()


def on_disk(disk: str = "db") -> int | None:
    """What the block holds, as read through the owner's plain export."""
    return loopback.reads(
        loopback.connect(show(disk)["owner"], f"follow/{disk}"), BLOCK
    )


def expect_barred(vm: Hypervisor | None, who: str) -> None:
    """Ends the story with a defect if `vm` can write, or if its write lands although it has not succeeded."""
    if vm is None:
        return
    before = on_disk(vm.disk)
    assert before is not None, "the disk cannot be read"
    if before == 99:
        verdict(True, "a write that had no answer has landed since", "")
    if vm.writes(99):
        verdict(True, f"{who} has written over {before}", "")
    if (after := on_disk(vm.disk)) != before:
        verdict(True, f"a write of {who} has turned {before} into {after}", "")


def expect_served(
    vm: Hypervisor | None, who: str, seconds: float | None = None
) -> None:
    """Ends the story with a defect unless `vm` can write."""
    if vm is None or not vm.writes(7, seconds) or on_disk(vm.disk) != 7:
        verdict(True, f"{who} cannot write. The alerts are {loopback.alerts()}", "")


def play(cases: dict[str, tuple[Callable[[], None], tuple[str, ...]]]) -> None:
    if PROTOCOL:
        loopback.begin(*HOSTS)
        cases[sys.argv[1]][0]()
        verdict(False, "", " on ".join(sys.argv[1:]))
    defects, is_broken = [], False
    for name in sys.argv[1:] or cases:
        line = [sys.executable, "-u", sys.argv[0], name]
        children = {
            protocol: subprocess.Popen(
                [*line, protocol], stdout=subprocess.PIPE, text=True
            )
            for protocol in cases[name][1]
        }
        for protocol, child in children.items():
            output = child.communicate()[0]
            print(output, end="", flush=True)
            if child.returncode == 1 and "DEFECT: " in output:
                harm = output.split("DEFECT: ")[-1].strip()
                defects.append(f"{name} on {protocol}: {harm}")
            is_broken |= child.returncode != 0
    assert defects or not is_broken, "a case could not be set up"
    verdict(defects, "; ".join(defects), "every case has passed")
