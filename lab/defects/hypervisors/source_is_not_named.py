"""A script migrates with neither `--from` nor any check of its own, while one VM holds the disk and a fenced one lives on.
The holder must keep its disk, and be able to migrate if it is named, and the fenced VM's memory must not write (P58). Each case's function tells its story."""

from functools import partial

from rigs import hypervisors, loopback
from rigs.hypervisors import (
    ALL,
    VHOST,
    Hypervisor,
    attach,
    boot,
    create,
    detach,
    expect_barred,
    expect_served,
    hand_over,
    launch,
    play,
    receive,
    switch,
)
from rigs.loopback import tw


def migrate(source: Hypervisor, host: str, flags: str = "") -> Hypervisor | None:
    """Returns the VM as it has arrived, which is paused, or None if a step is refused. The source lives on."""
    arrived = receive("db", host, f"--successor {flags}")
    if arrived:
        switch(source, arrived)
    return arrived if arrived and hand_over(None, arrived) else None


def fenced(twist: str) -> None:
    """A VM on ash is fenced by `--force`, and another boots on birch and writes. The first is then migrated to dogwood.

    idle        it has no error yet
    paused      it was paused before the fence
    dead        its agent has died, so nothing stops its rings
    moved-on    it was paused, and the other VM has migrated to cedar since
    detached    it was paused, and is fenced by `disk detach --force`
    namesake    it was paused, and the other VM has a later disk of the same name
    """
    create("birch")
    old = boot("ash", 1)
    if twist == "dead":
        loopback.kill("ash")
    elif twist != "idle":
        old.pause()
    if twist == "detached":
        detach("ash", "--force")
    if twist == "namesake":
        tw("disk delete db --force")
        create("birch")
    new = boot("birch", 2, "--force")
    if twist == "moved-on":
        new = migrate(new, "cedar", "--from birch")
        assert new and new.writes(3), "the holder cannot migrate"
    expect_barred(migrate(old, "dogwood"), "a fenced guest that has migrated")
    expect_served(new, "the holder, after a fenced guest's migration,")
    if hypervisors.PROTOCOL == "vhost":
        arrived = migrate(old, "dogwood", f"--from {new.host}")
        expect_barred(arrived, "a fenced guest that is said to be the holder")


def sound() -> None:
    """The VM that has taken the disk boots again, and migrates thrice, twice without running. No process ends, and no host is detached."""
    create("birch")
    left = [boot("ash", 1)]
    boot("birch", 2, "--force").shut_down()
    left.append(boot("birch", 3))
    for host in "cedar", "dogwood", "ash":
        left.append(migrate(left[-1], host, f"--from {left[-1].host}"))
        assert left[-1], "the holder's migration is refused"
    expect_served(left[-1], "the holder, beside a fenced process,")


def trusted() -> None:
    """Memory is saved, and its disk is detached. The operator restores it on another host with `--force`, and migrates it."""
    create()
    boot("ash", 1).shut_down()
    memory = boot("ash", 2).save()
    detach("ash")
    vm = launch(attach("birch", f"--resume {memory.run} --force"))
    vm.load(memory)
    assert hand_over(None, vm)
    expect_served(migrate(vm, "cedar"), "memory that the operator has vouched for")


TWISTS = ("idle", "paused", "dead", "moved-on", "detached", "namesake")
play(
    {twist: (partial(fenced, twist), VHOST) for twist in TWISTS}
    | {"sound": (sound, ALL), "trusted": (trusted, hypervisors.SOCKETS)}
)
