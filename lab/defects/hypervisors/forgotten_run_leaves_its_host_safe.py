"""A VM on NBD boots on ash after the registry's backup, and is idle. The registry is restored while the disk's owner is paused,
and the agent on ash restarts. The operator waives the owner. ash must not be called safe to power off (P135).
In `control` the owner is not paused."""

import signal
from functools import partial

from rigs import hypervisors, loopback
from rigs.hypervisors import boot, expect_barred, expect_served, launch, play
from rigs.loopback import tw, until, verdict


def is_safe() -> bool:
    return any(it["safe_to_power_off"] for it in tw("host list") if it["name"] == "ash")


def restored(owners_signal: signal.Signals) -> None:
    hypervisors.create("cedar")
    boot("ash", 1).shut_down()
    hypervisors.await_end_of_run()
    backup = loopback.back_up()
    vm = boot("ash", 2)
    loopback.restore(backup)
    owner = loopback.agents["cedar"]["p"]
    owner.send_signal(owners_signal)
    loopback.kill("ash")
    loopback.start_agent("ash")
    loopback.start_controller()
    if owners_signal == signal.SIGSTOP:
        assert until(lambda: loopback.show()["waiting"], 30)
        tw("host waive cedar")
    if until(is_safe, 20, 0.5):
        verdict(True, "a host with an idle guest is called safe to power off", "")
    second = launch(vm.attachment)
    owner.send_signal(signal.SIGCONT)
    hypervisors.await_registry()
    expect_barred(second, "a second boot")
    expect_served(vm, "the idle VM", 20)


play(
    {
        "silent-owner": (partial(restored, signal.SIGSTOP), ("nbd",)),
        "control": (partial(restored, signal.SIGCONT), ("nbd",)),
    }
)
