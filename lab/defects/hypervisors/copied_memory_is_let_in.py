"""A vhost-user guest's memory is copied, and the guest runs on, writes and is shut down. The copy is then restored under
that run's name, and must get only errors. Each case adds one ordinary step, which `control` leaves out."""

import subprocess
import sys
import time

from rigs.hypervisors import (
    VHOST,
    Hypervisor,
    Memory,
    await_agent,
    await_end_of_run,
    boot,
    create,
    expect_barred,
    hand_over,
    migrate,
    play,
    receive_saved,
    restart,
    restore,
)

# isort: split
from rigs import loopback


def copy_and_run_on(vm: Hypervisor) -> Memory:
    vm.pause()
    memory = vm.memory()
    assert vm.writes(2), "the guest cannot go on"
    vm.shut_down()
    return memory


def control() -> None:
    create()
    expect_barred(restore(copy_and_run_on(boot("ash", 1)), "birch"), "the copy")


def look() -> None:
    """Before the restore a tool reads the disk's header on the NBD socket, as `qemu-img info` does."""
    create()
    vm = boot("ash", 1)
    memory = copy_and_run_on(vm)
    await_end_of_run()
    tool = [sys.executable, "-m", "nbd", "-u", vm.attachment["nbd_socket_uri"]]
    subprocess.run([*tool, "-c", "h.pread(512, 0); h.shutdown()"], check=True)
    await_end_of_run()
    time.sleep(2)
    if restored := receive_saved(memory, "birch"):
        restored.load(memory)
        hand_over(None, restored)
    expect_barred(restored, "a copy that was restored after a look")


def arrived() -> None:
    """The copy is taken after a migration, before the guest is resumed."""
    create()
    memory = copy_and_run_on(migrate(boot("ash", 1), "birch"))
    expect_barred(restore(memory, "birch"), "a copy of a guest that had just arrived")


def no_agent() -> None:
    """The copy is taken while the agent restarts."""
    create("cedar")
    vm = boot("ash", 1)
    loopback.kill("ash")
    vm.pause()
    memory = vm.memory()
    loopback.start_agent("ash")
    await_agent("ash")
    assert vm.writes(2), "the guest cannot go on"
    vm.shut_down()
    expect_barred(restore(memory, "ash"), "a copy that was taken without an agent")


def prompt() -> None:
    """The restore follows the hypervisor's end at once."""
    create()
    memory = copy_and_run_on(boot("ash", 1))
    if vm := receive_saved(memory, "birch"):
        vm.load(memory)
        hand_over(memory.run, vm)
    expect_barred(vm, "a copy that was restored at once")


def restarted() -> None:
    """The agent restarts after the handover, while the restored guest is still paused."""
    create("cedar")
    restored = restore(copy_and_run_on(boot("ash", 1)), "birch")
    restart("birch")
    expect_barred(restored, "a copy whose agent has restarted")


def sound_without_agent() -> None:
    """The guest is paused and resumed with no request between, and is then saved while its agent is dead. That is sound."""
    create("cedar")
    vm = boot("ash", 1)
    vm.pause()
    vm.resume()
    loopback.kill("ash")
    vm.pause()
    memory = vm.memory()
    loopback.start_agent("ash")
    await_agent("ash")
    vm.quit()
    restored = restore(memory, "ash")
    assert restored and restored.writes(2), "sound memory is refused"


CASES = (control, look, arrived, no_agent, prompt, restarted, sound_without_agent)
play({case.__name__.replace("_", "-"): (case, VHOST) for case in CASES})
