"""The registry is lost or restored while the disk's owner is paused, and the operator waives that host. A client then opens
`follow/db`, as a backup would. It must be refused, or be told the disk's true size. Each case's function tells its story."""

import signal
import time
from functools import partial

from rigs import hypervisors, loopback
from rigs.hypervisors import play
from rigs.loopback import run, show, tw, until, verdict

MIB = 1 << 20


def lose_registry(backup: str | None, owners_signal: signal.Signals) -> None:
    loopback.restore(backup)
    owner = loopback.agents["cedar"]["p"]
    owner.send_signal(owners_signal)
    loopback.start_controller()
    loopback.hosts_up("ash", "birch")
    assert until(show, 30)
    clients = []
    end = time.time() + 15
    while time.time() < end:
        clients.append(loopback.connect("ash", "follow/db"))
        if owners_signal == signal.SIGSTOP:
            run("host waive cedar")
        time.sleep(1)
    owner.send_signal(signal.SIGCONT)
    hypervisors.await_registry()
    hypervisors.await_agent("ash")
    clients.append(loopback.connect("ash", "follow/db"))
    assert clients[-1], "the disk cannot be opened at the end"
    for client in filter(None, clients):
        if (size := client.get_size()) != 32 * MIB:
            first = loopback.reads(client)
            verdict(True, f"a disk of 32 MiB opens with {size} bytes, and reads {first}", "")


def emptied(owners_signal: signal.Signals) -> None:
    """There is no backup, so only the standby on birch reports the disk."""
    hypervisors.create("cedar", size="32M")
    assert loopback.writes(loopback.connect("cedar", "follow/db"), 1)
    loopback.protect("db", "birch")
    lose_registry(None, owners_signal)


def grown(owners_signal: signal.Signals) -> None:
    """The disk has grown since the backup."""
    hypervisors.create("cedar")
    assert loopback.writes(loopback.connect("cedar", "follow/db"), 1)
    backup = loopback.back_up()
    tw("disk resize db --size 32M")
    lose_registry(backup, owners_signal)


play(
    {
        "emptied": (partial(emptied, signal.SIGSTOP), ("tcp",)),
        "grown": (partial(grown, signal.SIGSTOP), ("tcp",)),
        "emptied-control": (partial(emptied, signal.SIGCONT), ("tcp",)),
        "grown-control": (partial(grown, signal.SIGCONT), ("tcp",)),
    }
)
