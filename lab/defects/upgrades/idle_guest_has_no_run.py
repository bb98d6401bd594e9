"""A guest on NBD connects while the cluster has version 9, and so has no run. It is idle from before its agent's restart
until after `upgrade finish`. This needs the executable of `scripts/build-previous`. Each case's function tells its story."""

from functools import partial

from rigs import releases
from rigs import upgrades as common

# isort: split
from rigs import hypervisors

# isort: split
from rigs import loopback

# isort: split
from rigs import rig

# isort: split
from rigs.hypervisors import Hypervisor, expect_barred, expect_served, launch, play

# isort: split
from rigs.loopback import tw, until, verdict


def idle_guest(has_booted_late: bool) -> Hypervisor:
    """Upgrades the cluster through every release. The guest boots under version 9, or once its agent has been replaced."""
    hypervisors.create("birch")
    attachment = hypervisors.attach("ash")
    attachment["nbd_socket"] = attachment["socket"].removesuffix("sock") + "nbd"
    if has_booted_late:
        replace_daemons(common.version_10_binary())
    vm = launch(attachment)
    assert vm.writes(1), "the guest cannot write"
    assert until(lambda: not is_safe())
    for binary in common.version_10_binary(), releases.version_11_binary(), releases.previous_binary():
        replace_daemons(binary)
        assert until(lambda: tw("upgrade finish"), 30, 0.5)
    replace_daemons(CURRENT)
    return vm


def replace_daemons(binary: str) -> None:
    loopback.BIN = rig.BIN = binary
    loopback.stop_controller()
    loopback.start_controller()
    for host in hypervisors.HOSTS:
        hypervisors.restart(host)
    hypervisors.await_registry()


def is_safe() -> bool:
    return any(it["safe_to_power_off"] for it in tw("host list") if it["name"] == "ash")


def forgotten(has_booted_late: bool) -> None:
    """Its host must not be called safe. Nor may it write after a second boot that has come and gone."""
    vm = idle_guest(has_booted_late)
    if until(is_safe, 25, 0.5):
        verdict(True, "a host with an idle guest is called safe to power off", "")
    second = launch(vm.attachment)
    has_written = second.writes(2)
    second.shut_down()
    if has_written:
        expect_barred(vm, "a guest that has missed a second boot's write")


def displaced() -> None:
    """The VM is booted a second time by mistake. The first must go on."""
    vm = idle_guest(False)
    second = launch(vm.attachment)
    second.writes(2)
    expect_served(vm, "a guest that has been idle since the upgrade")


CURRENT = rig.BIN
loopback.BIN = rig.BIN = common.version_9_binary()
play(
    {
        "early": (partial(forgotten, False), ("nbd",)),
        "late": (partial(forgotten, True), ("nbd",)),
        "displaced": (displaced, ("nbd",)),
    }
)
