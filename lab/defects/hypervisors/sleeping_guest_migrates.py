"""A guest on vhost-user suspends to RAM, which resets its device, and so has no ring that could carry a mark. It may migrate
before it wakes. It must get errors if it had got them before, or may have lost a write, and must be served otherwise."""

import glob
import os

from rigs import hypervisors
from rigs.hypervisors import (
    VHOST,
    boot,
    create,
    expect_barred,
    expect_served,
    migrate,
    play,
)

# isort: split
from rigs import loopback, vguest
from rigs.loopback import show, until


def sleep(vm: hypervisors.Vhost) -> None:
    """QEMU resets the device, and forgets its inflight region."""
    vm.pause()
    guest = vm.guest
    guest.ram[:] = bytes(guest.bytes)
    guest.offered, guest.taken, guest.pending, guest.inflight = [0], [0], [{}], None


def lose_writes() -> None:
    """Ends the write session of a disk on cedar."""
    epoch = show()["epoch"]
    loopback.kill("cedar")
    # This file makes a copy admit that it has lost unflushed writes, as it does after a power cut.
    for identity in glob.glob(f"{loopback.ROOT}/cedar/**/identity", recursive=True):
        open(f"{os.path.dirname(identity)}/lost-writes", "w").close()
    loopback.start_agent("cedar")
    assert until(lambda: show()["epoch"] > epoch and show()["serving"], 30)


def loss() -> None:
    """Writes are lost while the guest runs. It then sleeps, and migrates twice."""
    create("cedar")
    vm = boot("ash", 1)
    assert vm.guest.write(1) == vguest.OK, "the guest has no unflushed write"
    lose_writes()
    sleep(vm)
    expect_barred(migrate(migrate(vm, "birch"), "dogwood"), "a guest that has slept through two migrations")


def loss_after_its_flush() -> None:
    """The guest has flushed all its writes, so that loss is none of its own."""
    create("cedar")
    vm = boot("ash", 1)
    lose_writes()
    sleep(vm)
    expect_served(migrate(vm, "birch"), "a guest that had flushed everything")


def loss_with_a_silent_source() -> None:
    """The same, but the source's agent is dead from before the loss."""
    create("cedar")
    vm = boot("ash", 1)
    loopback.kill("ash")
    lose_writes()
    sleep(vm)
    expect_barred(migrate(vm, "birch"), "a guest that has slept without its agent")


def refused_memory() -> None:
    """Outdated memory is loaded with no `--resume`, and gets errors. It then sleeps and wakes, on its host and on another."""
    create("cedar")
    first = boot("ash", 1)
    first.pause()
    memory = first.memory()
    first.quit()
    boot("ash", 2).shut_down()
    vm = hypervisors.launch(first.attachment)
    vm.load(memory)
    expect_barred(vm, "outdated memory")
    vm.run = show()["holder"]["run"]
    sleep(vm)
    expect_barred(vm, "outdated memory that has slept")
    sleep(vm)
    expect_barred(migrate(vm, "birch"), "outdated memory that has migrated asleep")


def boot_after_a_loss() -> None:
    """The guest has booted only after the loss, so it is sound."""
    create("cedar")
    lose_writes()
    vm = boot("ash", 1)
    sleep(vm)
    expect_served(migrate(vm, "birch"), "a guest that has lost nothing")


def loss_in_its_sleep() -> None:
    """The guest was flushed as it fell asleep, so a later loss is none of its own."""
    create("cedar")
    vm = boot("ash", 1)
    sleep(vm)
    lose_writes()
    expect_served(migrate(vm, "birch"), "a guest that had been flushed")


CASES = (loss, loss_after_its_flush, loss_with_a_silent_source, refused_memory, boot_after_a_loss, loss_in_its_sleep)
play({case.__name__.replace("_", "-"): (case, VHOST) for case in CASES})
