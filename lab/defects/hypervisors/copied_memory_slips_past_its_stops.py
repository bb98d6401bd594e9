"""A vhost-user guest's memory is copied, and the guest runs on, writes and is shut down. The copy is then restored under
that run's name, and must get only errors. Each case adds one ordinary step, which `control` leaves out."""

import subprocess
import time

from rigs.hypervisors import (
    VHOST,
    Hypervisor,
    Memory,
    await_end_of_run,
    boot,
    create,
    expect_barred,
    hand_over,
    migrate,
    play,
    receive_saved,
    restore,
)


def copy_and_run_on(vm: Hypervisor) -> Memory:
    vm.pause()
    memory = vm.memory()
    assert vm.writes(2), "the guest cannot go on"
    vm.shut_down()
    return memory


def control() -> None:
    create()
    expect_barred(restore(copy_and_run_on(boot("ash", 1)), "birch"), "the copy")


def prompt_look() -> None:
    """`qemu-img info` reads the disk as soon as the hypervisor has exited."""
    create()
    vm = boot("ash", 1)
    memory = copy_and_run_on(vm)
    tool = ["qemu-img", "info", "-f", "raw", vm.attachment["nbd_socket_uri"]]
    subprocess.run(tool, check=True, stdout=subprocess.DEVNULL)
    await_end_of_run()
    time.sleep(2)
    if restored := receive_saved(memory, "birch"):
        restored.load(memory)
        hand_over(None, restored)
    expect_barred(restored, "a copy that was restored after a prompt look")


def migrated() -> None:
    """The restored guest is migrated before it is resumed."""
    create("cedar")
    restored = restore(copy_and_run_on(boot("ash", 1)), "birch")
    assert restored
    expect_barred(migrate(restored, "dogwood"), "a copy that has migrated while paused")


CASES = (control, prompt_look, migrated)
play({case.__name__.replace("_", "-"): (case, VHOST) for case in CASES})
