"""A disk is attached to ash after the registry's backup, and its VM on NBD is idle. The registry is restored while the disk's owner is paused,
and the agent on ash restarts. The operator waives the owner. ash must not be called safe to power off (P135).
The other cases leave the agent running, or make the disk itself after the backup. In `control` the owner is not paused."""

import signal
from functools import partial

from rigs import hypervisors, loopback
from rigs.hypervisors import boot, expect_served, play
from rigs.loopback import tw, until, verdict


def is_safe() -> bool:
    return any(it["safe_to_power_off"] for it in tw("host list") if it["name"] == "ash")


def restored(owners_signal: signal.Signals, *, restarts: bool = True, is_new: bool = False) -> None:
    earlier = loopback.back_up() if is_new else None
    hypervisors.create("cedar")
    backup = earlier or loopback.back_up()
    vm = boot("ash", 2)
    loopback.restore(backup)
    owner = loopback.agents["cedar"]["p"]
    owner.send_signal(owners_signal)
    if restarts:
        loopback.kill("ash")
        loopback.start_agent("ash")
    loopback.start_controller()
    if owners_signal == signal.SIGSTOP:
        assert until(lambda: tw("host list") if is_new else loopback.show()["waiting"], 30)
        tw("host waive cedar")
    if until(is_safe, 20, 0.5):
        verdict(True, "a host with an idle guest is called safe to power off", "")
    owner.send_signal(signal.SIGCONT)
    hypervisors.await_registry()
    expect_served(vm, "the idle VM", 20)


play(
    {
        "silent-owner": (partial(restored, signal.SIGSTOP), ("nbd",)),
        "running-agent": (partial(restored, signal.SIGSTOP, restarts=False), ("nbd",)),
        "forgotten-disk": (partial(restored, signal.SIGSTOP, is_new=True), ("nbd",)),
        "running-agent-forgotten-disk": (partial(restored, signal.SIGSTOP, restarts=False, is_new=True), ("nbd",)),
        "control": (partial(restored, signal.SIGCONT), ("nbd",)),
    }
)
