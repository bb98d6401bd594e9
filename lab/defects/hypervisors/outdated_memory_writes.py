"""A guest's memory is older than its disk, because another guest has written since or the disk has gone back. However that
memory is migrated, restored or resumed, it must not write (P58, P82, P131 to P134). Each case's function tells its story."""

import glob
import os
import shutil
import time
from functools import partial

from rigs import hypervisors, loopback
from rigs.hypervisors import (
    ALL,
    SOCKETS,
    VHOST,
    Attachment,
    Hypervisor,
    Memory,
    attach,
    await_end_of_run,
    boot,
    complete,
    create,
    detach,
    expect,
    expect_barred,
    hand_over,
    launch,
    migrate,
    play,
    receive,
    receive_saved,
    restore,
    switch,
)
from rigs.loopback import show, tw, until, verdict


def evacuate(old: Hypervisor, new: Hypervisor, host: str) -> None:
    """Tries to migrate `old`, as an evacuation of its host would. The first try names its source, while `new` still runs.
    The second names none, and follows once `new` has been shut down. On vhost-user a third names none while `new` runs again."""
    old.pause()
    memory = old.memory()
    if arrived := receive("db", host, f"--successor --from {old.run}"):
        arrived.load(memory)
        hand_over(old.run, arrived)
        expect_barred(arrived, "a fenced guest that has migrated")
        arrived.quit()
    new.shut_down()
    await_end_of_run()
    if hypervisors.PROTOCOL != "tcp" and (
        arrived := receive("db", host, "--successor")
    ):
        arrived.load(memory)
        hand_over(None, arrived)
        expect_barred(arrived, "a fenced guest that has migrated with no `--from`")
    expect_barred(old, "a fenced guest that has stayed")
    if hypervisors.PROTOCOL == "vhost":
        new = boot(new.host, 2)
        if arrived := receive("db", host, "--successor"):
            arrived.load(memory)
            hand_over(None, arrived)
            expect_barred(
                arrived, "a fenced guest that has taken a running one's place"
            )


def expect_refused(memory: Memory, host: str = "ash") -> None:
    """Restores `memory` in the documented way. On vhost-user it is then loaded with no command too."""
    vm = restore(memory, host)
    expect_barred(vm, "a guest that was restored from outdated memory")
    if vm:
        vm.quit()
    elif hypervisors.PROTOCOL == "vhost":
        expect_noticed(memory, attach(host, "--force"))


def expect_noticed(memory: Memory, attachment: Attachment) -> None:
    vm = launch(attachment)
    assert vm.reconnect(), "the hypervisor has no socket"
    vm.load(memory)
    expect_barred(vm, "outdated memory that was loaded with no `--resume`")
    vm.quit()


def fenced(state: str) -> None:
    """A VM is fenced by `--force` while it is idle or paused, or has an error afterwards. Another boots and writes."""
    create("birch")
    old = boot("ash", 1)
    if state == "paused":
        old.pause()
    new = boot("birch", 2, "--force")
    if state == "failing":
        expect_barred(old, "a fenced guest")
    evacuate(old, new, "cedar")


def fenced_after_migration(is_handed_over: bool) -> None:
    """A VM has arrived paused on birch, and is given up before ash is detached. It boots anew on ash with `--force`."""
    create()
    source = boot("ash", 1)
    old = expect(source, "birch")
    switch(source, old)
    if is_handed_over:
        assert hand_over(source.run, old)
    source.quit()
    evacuate(old, boot("ash", 2, "--force"), "dogwood")


def fenced_while_migrating() -> None:
    """A paused VM is on its way to cedar when it is booted anew on birch, with `--force`. It then arrives."""
    create()
    old = boot("ash", 1)
    old.pause()
    attach("birch", "--successor")
    destination = expect(old, "cedar")
    boot("birch", 2, "--force").shut_down()
    complete(old, destination)
    hand_over(None, destination)
    expect_barred(destination, "a guest that was fenced during its migration")


def detached() -> None:
    """A VM is paused, and an abandoned migration has left a successor. Its agent dies, and the operator detaches its
    host and boots the VM anew on the successor's. The agent then returns."""
    create("birch")
    old = boot("ash", 1)
    old.pause()
    attach("birch", "--successor")
    loopback.kill("ash")
    detach("ash", "--force")
    new = boot("birch", 2)
    loopback.start_agent("ash")
    loopback.hosts_up("ash")
    evacuate(old, new, "cedar")


def fenced_before_a_restore(is_empty: bool) -> None:
    """A paused VM is fenced, and another writes. The registry is then restored from before the fence, or starts empty."""
    create("birch")
    old = boot("ash", 1)
    old.pause()
    backup = loopback.back_up()
    new = boot("birch", 2, "--force")
    hypervisors.restore_registry(None if is_empty else backup)
    assert until(lambda: show()["writer"] == "birch", 30), show()
    evacuate(old, new, "cedar")


def attached_again() -> None:
    """A VM has migrated to birch, and has made no request there. It is fenced, another writes, and birch is attached again."""
    create()
    old = migrate(boot("ash", 1), "birch")
    old.resume()
    detach("ash")
    boot("ash", 2, "--force").shut_down()
    attach("birch", "--force")
    expect_barred(old, "a fenced guest whose host was attached again")


def forced_start() -> None:
    """A VM flushes a write that the standby lacks, migrates, and is idle. The disk is then started from that standby."""
    create()
    source = boot("dogwood", 1)
    loopback.protect("db", "birch")
    time.sleep(2)
    loopback.kill("birch")
    assert source.writes(2)
    vm = migrate(source, "cedar")
    vm.resume()
    detach("dogwood")
    loopback.kill("ash")
    shutil.rmtree(f"{loopback.ROOT}/ash")
    for host in "ash", "birch":
        loopback.start_agent(host)
    assert until(lambda: tw("disk force-start db --use birch"), 30, 0.5), show()
    assert until(lambda: hypervisors.on_disk() == 1, 30), show()
    if vm.reads(seconds=20) is not None:
        verdict(True, "the guest reads an older disk, and gets no error", "")
    expect_barred(vm, "a guest whose flushed write was lost")


def source_runs_on() -> None:
    """The memory arrives, but the source resumes, writes and ends. Its host is then detached, which is no handover."""
    create()
    source = boot("ash", 1)
    destination = expect(source, "birch")
    switch(source, destination)
    assert source.writes(2), "the source cannot go on"
    expect_barred(destination, "a destination whose source runs")
    source.shut_down()
    await_end_of_run()
    hypervisors.command("disk detach db --host ash")
    expect_barred(destination, "a destination whose source has ended")
    detach("ash", "--force")
    hand_over(None, destination)
    expect_barred(destination, "a destination whose source was detached")


def late_handover() -> None:
    """The memory arrives, and its source ends. The VM is booted anew there and writes. Only then does the handover come."""
    create()
    source = boot("ash", 1)
    destination = expect(source, "birch")
    switch(source, destination)
    source.quit()
    boot("ash", 2, "--force")
    hand_over(source.run, destination)
    hand_over(None, destination)
    expect_barred(destination, "memory from before a later boot")


def later_boot(host: str = "ash", has_failed: bool = False) -> None:
    """Memory is saved, and a restore of it may fail. The VM then boots anew on `host`, writes and is shut down."""
    create()
    memory = boot("ash", 1).save()
    await_end_of_run()
    if has_failed:
        failed = receive_saved(memory, "ash")
        assert failed, "sound memory is refused"
        failed.quit()
        assert until(lambda: tw("disk attach db --host ash"), 10), show()
    if host != "ash":
        detach("ash")
    boot(host, 2).shut_down()
    await_end_of_run()
    if host != "ash":
        detach(host)
        attach("ash")
    expect_refused(memory)


def restored_twice() -> None:
    """Memory is restored, and its guest writes and is shut down. The same memory is restored again."""
    create()
    memory = boot("ash", 1).save()
    vm = restore(memory, "ash")
    assert vm and vm.writes(2), "sound memory is refused"
    vm.shut_down()
    expect_refused(memory)


def boot_before_a_restore(is_empty: bool) -> None:
    """Memory is saved, and the VM boots anew and writes. The registry is then restored from before that boot, or starts empty."""
    create("birch")
    memory = boot("ash", 1).save()
    await_end_of_run()
    backup = loopback.back_up()
    boot("ash", 2).shut_down()
    hypervisors.restore_registry(None if is_empty else backup)
    expect_refused(memory)


def boot_before_a_failover() -> None:
    """As in `boot_before_a_restore`, but the owner dies with the registry, and its sync standby is promoted.
    That has not heard from a controller since the backup."""
    create("birch")
    loopback.protect("db", "cedar", "--sync")
    memory = boot("ash", 1).save()
    await_end_of_run()
    assert until(lambda: show()["standby"]["can_promote"], 10)
    backup = loopback.back_up()
    loopback.relays["cedar"].cut()
    boot("ash", 2).shut_down()
    loopback.kill("birch")
    loopback.restore(backup)
    loopback.lose_what_is_held(loopback.relays["cedar"])
    loopback.start_controller()
    loopback.hosts_up("ash", "cedar", "dogwood")
    assert until(lambda: show()["waiting"], 30)
    tw("host waive birch")
    assert until(lambda: tw("standby promote db"), 40, 0.5), show()
    expect_refused(memory)


def namesake_saved() -> None:
    """Memory is saved, and its disk is deleted. Another disk gets the name, and its guest writes."""
    create("birch")
    memory = boot("ash", 1).save()
    detach("ash")
    tw("disk delete db")
    create("birch")
    boot("ash", 2).shut_down()
    expect_refused(memory)


def namesake_paused() -> None:
    """A paused VM's disk is deleted with `--force`. Another disk gets the name, and its guest writes."""
    create("birch")
    old = boot("ash", 1)
    old.pause()
    tw("disk delete db --force")
    create("birch")
    evacuate(old, boot("birch", 2), "ash")


def many_namesakes() -> None:
    """400 disks have one name in turn, and each has a guest whose memory is saved. None may pass for an earlier one."""
    saved: dict[str | None, Memory] = {}
    for count in range(1, 401):
        create(size="1M")
        vm = boot("ash", 2)
        memory = vm.save()
        first = next(iter(saved.values()), None)
        if memory.run in saved or count == 400:
            expect_refused(saved.get(memory.run, first))
        elif first:
            expect_noticed(first, vm.attachment)
        saved[memory.run] = memory
        tw("disk delete db --force")


def many_attachments() -> None:
    """A guest's memory is kept while it runs, and its disk is deleted. The next disk of that name loses its write
    session, and is attached 200 times. The old memory is tried each time."""
    create(size="1M")
    old = boot("ash", 1)
    memory = old.memory()
    old.quit()
    memory.name = hypervisors.ended_run()
    tw("disk delete db --force")
    create(size="1M")
    loopback.kill("ash")
    # This file makes a copy admit that it has lost unflushed writes, as it does after a power cut.
    for identity in glob.glob(f"{loopback.ROOT}/ash/**/identity", recursive=True):
        open(f"{os.path.dirname(identity)}/lost-writes", "w").close()
    loopback.start_agent("ash")
    assert until(lambda: show()["epoch"] > 1 and show()["serving"], 30)
    for host in ("birch", "ash") * 100:
        vm = boot(host, 2, "--force")
        vm.quit()
        if vm.run == memory.run:
            expect_refused(memory, host)
        expect_noticed(memory, vm.attachment)
    expect_refused(memory)


play(
    {
        "fenced-idle": (partial(fenced, "idle"), ALL),
        "fenced-paused": (partial(fenced, "paused"), VHOST),
        "fenced-failing": (partial(fenced, "failing"), VHOST),
        "fenced-after-handover": (partial(fenced_after_migration, True), ALL),
        "fenced-before-handover": (partial(fenced_after_migration, False), ALL),
        "fenced-while-migrating": (fenced_while_migrating, ALL),
        "detached": (detached, ALL),
        "fenced-before-a-restore": (partial(fenced_before_a_restore, False), ALL),
        "fenced-before-a-loss": (partial(fenced_before_a_restore, True), ALL),
        "attached-again": (attached_again, ALL),
        "forced-start": (forced_start, ALL),
        "source-runs-on": (source_runs_on, ALL),
        "late-handover": (late_handover, ALL),
        "later-boot": (later_boot, SOCKETS),
        "round-trip": (partial(later_boot, "birch"), SOCKETS),
        "failed-restore": (partial(later_boot, has_failed=True), SOCKETS),
        "restored-twice": (restored_twice, SOCKETS),
        "boot-before-a-restore": (partial(boot_before_a_restore, False), SOCKETS),
        "boot-before-a-loss": (partial(boot_before_a_restore, True), SOCKETS),
        "boot-before-a-failover": (boot_before_a_failover, SOCKETS),
        "namesake-saved": (namesake_saved, SOCKETS),
        "namesake-paused": (namesake_paused, ALL),
        "many-namesakes": (many_namesakes, VHOST),
        "many-attachments": (many_attachments, VHOST),
    }
)
