"""The steps of docs/guests.md are not followed, in a way that looks just like a sound use. A guest then writes from an
outdated cache. Each case's function tells its story, and journal/limits.md names its harmless twin."""

from functools import partial

from rigs.hypervisors import (
    SOCKETS,
    boot,
    create,
    ended_run,
    expect,
    expect_barred,
    hand_over,
    launch,
    play,
    restore,
    switch,
)


def false_handover() -> None:
    """The memory arrives, but the source resumes and writes. The script hands over all the same."""
    create()
    source = boot("ash", 1)
    destination = expect(source, "birch")
    switch(source, destination)
    assert source.writes(2), "the source cannot go on"
    hand_over(source.run, destination)
    expect_barred(destination, "a destination whose source had resumed")


def no_resume() -> None:
    """Memory is saved, and the VM boots anew and writes. That memory is then loaded on NBD with no `--resume`."""
    create()
    first = boot("ash", 1)
    memory = first.save()
    boot("ash", 2).shut_down()
    restored = launch(first.attachment)
    restored.load(memory)
    expect_barred(restored, "outdated memory that was loaded with no `--resume`")


def copied_memory(host: str, pauses: int = 0) -> None:
    """A guest's memory is copied, and the guest runs on, writes and is shut down. The copy is then restored on `host`."""
    create()
    vm = boot("ash", 1)
    vm.pause()
    memory = vm.memory()
    assert vm.writes(2), "the guest cannot go on"
    for _ in range(pauses):
        vm.pause()
        assert vm.writes(2), "the guest cannot go on"
    vm.shut_down()
    expect_barred(restore(memory, host), "a copy of the memory of a guest that ran on")


def later_name() -> None:
    """Memory is saved, and the VM boots anew, writes and is saved again. The first memory is restored under the second's name."""
    create()
    memory = boot("ash", 1).save()
    boot("ash", 2).save()
    memory.run, memory.name = None, ended_run()
    expect_barred(restore(memory, "ash"), "outdated memory under a later name")


def shared_export() -> None:
    """A VM uses its attachment over TCP, and is booted a second time with the same export."""
    create()
    vm = boot("ash", 1)
    expect_barred(launch(vm.attachment), "a second boot with the same export")


play(
    {
        "false-handover": (false_handover, SOCKETS),
        "no-resume": (no_resume, ("nbd",)),
        "copied-memory": (partial(copied_memory, "ash"), SOCKETS),
        "copied-elsewhere": (partial(copied_memory, "birch"), SOCKETS),
        "many-pauses": (partial(copied_memory, "ash", 32), ("vhost",)),
        "later-name": (later_name, SOCKETS),
        "shared-export": (shared_export, ("tcp",)),
    }
)
