"""A guest on vhost-user is saved, and its agent is killed as soon as the rings have stopped. The memory is sound, and must be served.
A copy of the memory of a guest that ran on must still be refused after such a kill."""

from rigs.hypervisors import (
    VHOST,
    await_agent,
    boot,
    create,
    ended_run,
    expect_barred,
    expect_served,
    play,
    restore,
)

# isort: split
from rigs import loopback


def start_again() -> None:
    loopback.start_agent("ash")
    await_agent("ash")
    loopback.hosts_up("ash")


def sound() -> None:
    """The kill races with the agent's note of the stop, so the guest is saved several times."""
    create("cedar")
    vm = boot("ash", 1)
    for _ in range(6):
        vm.pause()
        loopback.kill("ash")
        memory = vm.memory()
        vm.quit()
        start_again()
        memory.name = ended_run()
        vm = restore(memory, "ash")
        expect_served(vm, "sound memory")


def copied() -> None:
    create("cedar")
    vm = boot("ash", 1)
    vm.pause()
    memory = vm.memory()
    assert vm.writes(2), "the guest cannot go on"
    loopback.kill("ash")
    vm.quit()
    start_again()
    memory.name = ended_run()
    expect_barred(restore(memory, "birch"), "a copy of the memory of a guest that ran on")


play({"sound": (sound, VHOST), "copied": (copied, VHOST)})
