"""A disk's only real VM is migrated, saved or restored in the documented way. Whatever else happens, it must go on writing
(P59, P61, P62, P128, P130, P133). Each case's function tells its story."""

import os
import time
from functools import partial

from rigs import hypervisors, loopback
from rigs.hypervisors import (
    ALL,
    SOCKETS,
    VHOST,
    attach,
    await_end_of_run,
    boot,
    complete,
    create,
    detach,
    expect,
    expect_served,
    hand_over,
    launch,
    migrate,
    play,
    receive_saved,
    restore,
    switch,
)
from rigs.loopback import show, tw, until, verdict


def forced_on_its_host() -> None:
    """The VM migrates to birch and back, and no host is detached. The operator then attaches ash with `--force`."""
    create()
    vm = migrate(migrate(boot("ash", 1), "birch"), "ash")
    assert vm.reads() == 1
    time.sleep(2)
    attach("ash", "--force")
    expect_served(vm, "the VM on the host that was named")


def beside_a_namesakes_guest() -> None:
    """An idle guest on ash has lost its disk to `disk delete --force`. The name is used again there, by a VM that migrates."""
    create()
    idle = boot("ash", 1)
    tw("disk delete db --force")
    create()
    expect_served(migrate(boot("ash", 2), "birch"), "the migrated VM")
    idle.quit()


def first_used_while_migrating(*twists: str) -> None:
    """The VM boots anew, and first uses its disk during its migration. Its agent may have restarted, and lost its sockets."""
    create()
    earlier = boot("ash", 1)
    earlier.shut_down()
    if "restart" in twists:
        loopback.kill("ash")
        if "wiped" in twists:
            os.unlink(earlier.attachment["socket"])
            os.unlink(earlier.attachment["nbd_socket"])
        loopback.start_agent("ash")
        hypervisors.await_agent("ash")
        assert until(lambda: os.path.exists(earlier.attachment["socket"]))
    vm = launch(earlier.attachment)
    vm.run = show()["holder"]["run"]
    time.sleep(3)
    destination = expect(vm, "birch")
    time.sleep(2)
    expect_served(vm, "the source")
    expect_served(complete(vm, destination), "the migrated VM")


def old_hosts_are_detached(twist: str) -> None:
    """The VM migrates to birch and back without a request, and birch is detached before it is resumed.

    abandoned   a migration to cedar was abandoned first
    running     the same, but it is resumed at once, and the owner's agent restarts as it arrives
    back        ash was not detached after the first migration
    """
    create("dogwood")
    vm = boot("ash", 1)
    if twist != "back":
        attach("cedar", "--successor")
    source = migrate(vm, "birch")
    source.resume()
    time.sleep(2)
    if twist != "back":
        detach("ash")
    vm = expect(source, "ash")
    switch(source, vm)
    source.quit()
    if twist == "running":
        loopback.kill("dogwood")
        vm.resume()
        line = f"disk handover db --to ash --from {source.run}"
        loopback.spawn([loopback.BIN, *line.split()], "handover")
        time.sleep(2)
        loopback.start_agent("dogwood")
        hypervisors.await_agent("dogwood")
    assert hand_over(source.run, vm)
    detach("birch")
    time.sleep(1)
    expect_served(vm, "the only guest", 20)


def attached_again() -> None:
    """The VM arrives paused. `disk attach` and `disk handover` are repeated for its new host before it is resumed."""
    create()
    source = boot("ash", 1)
    vm = migrate(source, "birch")
    detach("ash")
    for _ in range(2):
        attach("birch")
        assert hand_over(None, vm), "a handover cannot be repeated"
    expect_served(vm, "the resumed VM")


def stray_on_an_abandoned_host() -> None:
    """A migration to birch was abandoned. During one to cedar, a hypervisor is started on birch again, and the VM writes."""
    create()
    vm = boot("ash", 1)
    abandoned = expect(vm, "birch")
    abandoned.quit()
    destination = expect(vm, "cedar")
    time.sleep(1)
    stray = launch(abandoned.attachment)
    expect_served(vm, "the source")
    expect_served(complete(vm, destination), "the migrated VM", 20)
    stray.quit()


def stray_on_the_first_host() -> None:
    """The VM has migrated to birch and is idle, and that agent restarts. While it migrates on to cedar, a hypervisor is
    started on ash again. The VM then writes on birch."""
    create()
    first = boot("ash", 1)
    vm = migrate(first, "birch")
    vm.resume()
    hypervisors.restart("birch")
    destination = expect(vm, "cedar")
    time.sleep(1)
    stray = launch(first.attachment)
    expect_served(vm, "the source", 20)
    expect_served(complete(vm, destination), "the migrated VM", 20)
    stray.quit()


def stray_beside_a_paused_vm() -> None:
    """The VM only reads on birch, and arrives paused on cedar. A hypervisor is started on ash again, and birch is detached."""
    create()
    first = boot("ash", 1)
    vm = migrate(first, "birch")
    assert vm.reads() == 1
    vm = migrate(vm, "cedar")
    time.sleep(2)
    stray = launch(first.attachment)
    time.sleep(2)
    detach("birch")
    expect_served(vm, "the resumed VM")
    stray.quit()


def idle_source() -> None:
    """The VM is idle and does not reconnect when its agent restarts. It is migrated 40 s later, and writes meanwhile."""
    create("birch")
    vm = boot("ash", 1)
    time.sleep(1)
    hypervisors.restart("ash")
    time.sleep(40)
    destination = expect(vm, "birch")
    time.sleep(4)
    expect_served(vm, "the source")
    expect_served(complete(vm, destination), "the migrated VM")


def paused_without_a_controller() -> None:
    """The controller dies during the migration. The VM arrives and makes no request. Its hypervisor must be able to pause it."""
    create()
    source = boot("ash", 1)
    vm = expect(source, "birch")
    time.sleep(1)
    loopback.stop_controller()
    switch(source, vm)
    source.quit()
    vm.resume()
    time.sleep(2)
    vm.guest.socket.settimeout(15)
    try:
        vm.pause()
    except TimeoutError:
        verdict(True, "a VM that has made no request could not be paused in 15 s", "")
    loopback.start_controller()
    hypervisors.await_registry()
    assert hand_over(source.run, vm)
    expect_served(vm, "the migrated VM")


def migration_fails() -> None:
    """The controller dies, and the migration fails after its memory was sent. The destination tries to write all the same."""
    create()
    vm = boot("ash", 1)
    destination = expect(vm, "birch")
    switch(vm, destination)
    loopback.stop_controller()
    if destination.writes(99, 2):
        verdict(True, "a destination has written with no handover", "")
    if not vm.writes(2):
        verdict(True, "the source cannot go on without a controller", "")


def saved_and_restored() -> None:
    """The VM is saved and restored on its own host and on another. Each restore fails once, and the agent restarts."""
    create("cedar")
    vm = boot("ash", 1)
    for host in "ash", "birch":
        memory = vm.save()
        await_end_of_run()
        failed = receive_saved(memory, host)
        assert failed, "sound memory is refused"
        failed.quit()
        hypervisors.restart(host)
        vm = restore(memory, host)
        expect_served(vm, f"the VM that was restored on {host}")


play(
    {
        "forced-on-its-host": (forced_on_its_host, ALL),
        "namesakes-guest": (beside_a_namesakes_guest, ALL),
        "first-use": (first_used_while_migrating, SOCKETS),
        "first-use-restart": (partial(first_used_while_migrating, "restart"), SOCKETS),
        "first-use-wiped": (
            partial(first_used_while_migrating, "restart", "wiped"),
            SOCKETS,
        ),
        "detached-abandoned": (partial(old_hosts_are_detached, "abandoned"), SOCKETS),
        "detached-running": (partial(old_hosts_are_detached, "running"), SOCKETS),
        "detached-back": (partial(old_hosts_are_detached, "back"), SOCKETS),
        "attached-again": (attached_again, ALL),
        "stray-abandoned": (stray_on_an_abandoned_host, ALL),
        "stray-first-host": (stray_on_the_first_host, ALL),
        "stray-paused": (stray_beside_a_paused_vm, SOCKETS),
        "idle-source": (idle_source, ALL),
        "no-controller": (paused_without_a_controller, VHOST),
        "migration-fails": (migration_fails, ALL),
        "saved-and-restored": (saved_and_restored, SOCKETS),
    }
)
