"""A VM is booted a second time by mistake. The second boot must read nothing and write nothing, and the real VM must go on
(P59, P127 to P130). Each case's function tells its story."""

import os
import time
from functools import partial

from rigs import hypervisors, loopback
from rigs.hypervisors import (
    ALL,
    SOCKETS,
    VHOST,
    Attachment,
    Hypervisor,
    attach,
    boot,
    complete,
    create,
    expect,
    expect_barred,
    expect_served,
    hand_over,
    launch,
    migrate,
    play,
    receive,
    switch,
)
from rigs.loopback import verdict


def expect_shut_out(second: Hypervisor) -> None:
    if second.reads(seconds=2) is not None:
        verdict(True, f"a second boot on {second.host} has read its disk", "")
    expect_barred(second, f"a second boot on {second.host}")


def boot_again(attachment: Attachment) -> Hypervisor:
    second = launch(attachment)
    expect_shut_out(second)
    return second


def on_the_successor() -> None:
    """The VM is idle, and is booted again on a host that is attached for its migration."""
    create()
    vm = boot("ash", 1)
    second = boot_again(attach("birch", "--successor"))
    expect_served(vm, "the idle VM")
    vm.shut_down()
    expect_shut_out(second)


def on_its_own_host(is_paused: bool) -> None:
    """The VM is booted again where it runs or is paused. The agent restarts, and the second boot reconnects first."""
    create("birch")
    vm = boot("ash", 1)
    if is_paused:
        vm.pause()
    second = boot_again(vm.attachment)
    hypervisors.restart("ash")
    expect_shut_out(second)
    second.quit()
    if is_paused:
        vm = hypervisors.restore(vm.save(), "ash")
    expect_served(vm, "the first VM")


def on_the_old_host(*twists: str, seconds: int = 2) -> None:
    """The VM migrates to birch and is idle, and its old hypervisor ends. After `seconds` it is booted again on ash, both
    before the handover and after it. Over TCP only the latter can be told from the source.

    paused      it is resumed only after the second boots
    restart     the agent on ash is down when the old hypervisor ends
    wiped       its sockets are gone too, as they are from /run after a reboot
    silent      the agent on birch is down during the second boots
    unheard     no controller runs as the VM arrives, and the agent on birch restarts
    abandoned   an earlier migration to cedar was abandoned, and the VM is booted there too
    later       a migration to cedar is begun after the handover, and the VM is booted there too
    """
    create()
    source = boot("ash", 1)
    others = [attach("cedar", "--successor")] if "abandoned" in twists else []
    vm = expect(source, "birch")
    switch(source, vm)
    if "restart" in twists:
        loopback.kill("ash")
    if "wiped" in twists:
        os.unlink(source.attachment["socket"])
        os.unlink(source.attachment["nbd_socket"])
    source.quit()
    if "unheard" in twists:
        loopback.stop_controller()
    if "paused" not in twists:
        vm.resume()
    if "unheard" in twists:
        time.sleep(1)
        loopback.kill("birch")
        loopback.start_agent("birch")
        loopback.start_controller()
        hypervisors.await_registry()
        hypervisors.await_agent("birch")
        vm.reconnect()
    if "restart" in twists:
        loopback.start_agent("ash")
        hypervisors.await_agent("ash")
    if "silent" in twists:
        loopback.kill("birch")
    time.sleep(seconds)
    waiting = [boot_again(attachment) for attachment in others]
    if hypervisors.PROTOCOL != "tcp":
        waiting.append(boot_again(source.attachment))
    assert hand_over(source.run, vm), "a second boot has kept the VM from its disk"
    if "later" in twists:
        boot_again(attach("cedar", "--successor --from birch"))
    for second in waiting:
        expect_barred(second, f"a second boot on {second.host} that has waited")
    boot_again(source.attachment)
    if "silent" in twists:
        loopback.start_agent("birch")
        hypervisors.await_agent("birch")
    expect_served(vm, "the migrated VM")


def migrates(is_before_the_write: bool, is_detached: bool = False) -> None:
    """The second boot is on a successor, and is migrated on to cedar. That is before or after the real VM's last write."""
    create()
    vm = boot("ash", 1)
    second = expect(vm, "birch")
    expect_shut_out(second)

    def write_and_shut_down() -> None:
        expect_served(vm, "the real VM")
        vm.shut_down()

    if is_before_the_write:
        vm.pause()
    else:
        write_and_shut_down()
    if arrived := receive("db", "cedar", f"--successor --from {second.run}"):
        second = complete(second, arrived)
    if is_detached:
        hypervisors.detach("birch", "--force")
    if is_before_the_write:
        write_and_shut_down()
    expect_shut_out(second)


def before_a_restore(handovers_lost: int, has_owner_restarted: bool = False) -> None:
    """The VM migrates through birch to cedar without writing, and is booted again on birch. The registry is then
    restored from a backup that lacks some of the handovers."""
    create()
    vm = boot("ash", 1)
    backups = [loopback.back_up("first")]
    passing = migrate(vm, "birch")
    vm = expect(passing, "cedar")
    backups.append(loopback.back_up("second"))
    complete(passing, vm).resume()
    backups.append(loopback.back_up("third"))
    time.sleep(1)
    second = boot_again(passing.attachment)
    loopback.restore(backups[2 - handovers_lost])
    if has_owner_restarted:
        loopback.kill("ash")
        loopback.start_agent("ash")
    loopback.start_controller()
    if second.writes(99, 20):
        verdict(True, "a second boot has written as the registry was restored", "")
    hypervisors.await_registry()
    expect_shut_out(second)
    expect_served(vm, "the migrated VM", 20)


play(
    {
        "on-the-successor": (on_the_successor, ALL),
        "beside-a-running-vm": (partial(on_its_own_host, False), SOCKETS),
        "beside-a-paused-vm": (partial(on_its_own_host, True), SOCKETS),
        "old-host": (partial(on_the_old_host, seconds=1), ALL),
        "old-host-idle": (on_the_old_host, VHOST),
        "old-host-late": (partial(on_the_old_host, seconds=25), ALL),
        "old-host-restart": (partial(on_the_old_host, "restart", seconds=1), ALL),
        "old-host-paused": (partial(on_the_old_host, "paused"), VHOST),
        "old-host-silent": (partial(on_the_old_host, "paused", "silent"), SOCKETS),
        "old-host-paused-restart": (
            partial(on_the_old_host, "paused", "restart"),
            VHOST,
        ),
        "old-host-wiped": (
            partial(on_the_old_host, "paused", "restart", "wiped"),
            SOCKETS,
        ),
        "old-host-unheard": (partial(on_the_old_host, "unheard"), SOCKETS),
        "third-earlier": (
            partial(on_the_old_host, "abandoned", "restart", seconds=45),
            ALL,
        ),
        "third-later": (partial(on_the_old_host, "later", "restart", seconds=45), ALL),
        "abandoned": (partial(on_the_old_host, "abandoned", seconds=1), ALL),
        "abandoned-late": (partial(on_the_old_host, "abandoned", seconds=25), ALL),
        "migrates-after-a-write": (partial(migrates, False), ALL),
        "migrates-before-a-write": (partial(migrates, True), ALL),
        "migrates-and-is-detached": (partial(migrates, True, True), ALL),
        "restore": (partial(before_a_restore, 0), ALL),
        "restore-between": (partial(before_a_restore, 1), ALL),
        "restore-older": (partial(before_a_restore, 2), ALL),
        "restore-restart": (partial(before_a_restore, 1, True), ALL),
    }
)
