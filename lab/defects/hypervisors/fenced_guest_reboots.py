"""A guest on vhost-user-blk is fenced, and its hypervisor lives on. The disk is then attached to its host again, at the same
socket. That guest must get only errors, also after a reboot, and must not keep the rightful one out (P58)."""

from functools import partial

from rigs import hypervisors, vguest
from rigs.hypervisors import VHOST, attach, create, detach, play
from rigs.loopback import tw, until, verdict


def boot(path: str, value: int) -> vguest.Guest:
    guest = vguest.Guest().connect(path)
    assert guest.write(value) == guest.flush() == vguest.OK, "a guest cannot write"
    return guest


def plug(hypervisor: vguest.Guest, path: str, is_new_device: bool) -> vguest.Guest:
    """Connects the same process with new rings, as after a reboot. For a new device it first reads the disk's size."""
    hypervisor.close()
    guest = vguest.Guest()
    guest.process = hypervisor.process
    guest.connect(path, start=False)
    if is_new_device:
        guest.capacity()
    guest.start()
    return guest


def reset(before: vguest.Guest) -> vguest.Guest:
    """Reboots a guest, whose hypervisor keeps its connection."""
    before.stop()
    guest = vguest.Guest()
    for field in "process", "socket", "channel", "features":
        setattr(guest, field, getattr(before, field))
    guest.start()
    return guest


def unplug(guest: vguest.Guest) -> None:
    def connections() -> int:
        return next(it["guests"] for it in tw("host list") if it["name"] == "ash")

    assert until(connections)
    guest.close()
    assert until(lambda: not connections())


def fenced(twist: str) -> None:
    """connected   it keeps its connection
    restarted   its agent restarts after the fence, and it reconnects beside the rightful guest
    namesake    its disk is deleted, and another gets the name
    relabelled  it had hung up before the fence, and the disk goes to another VM
    """
    create("birch")
    tw("disk set db --vm first")
    old = boot(attach("ash")["socket"], 1)
    is_relabelled = twist in ("relabelled", "relabelled-and-plugged")
    if is_relabelled:
        unplug(old)
    detach("ash", "--force")
    if twist == "namesake":
        tw("disk delete db --force")
        create("birch")
    if is_relabelled:
        tw("disk set db --vm second")
    if twist == "restarted":
        hypervisors.restart("ash")
    path = attach("ash")["socket"]
    rightful = boot(path, 2)
    if twist != "connected":
        old = plug(old, path, is_new_device=twist != "relabelled")
        assert old.write(3) == vguest.IOERR, "the fenced guest gets no error"
    rightful.quit()
    hypervisors.await_end_of_run()
    old = reset(old)
    if old.read() is not None or old.write(3) != vguest.IOERR:
        verdict(True, "a fenced guest has rebooted into its host's new attachment", "")
    boot(path, 4)


def plugged_again() -> None:
    """A disk is unplugged, detached, attached again and plugged into the same hypervisor, which must get it."""
    create("birch")
    tw("disk set db --vm first")
    guest = boot(attach("ash")["socket"], 1)
    unplug(guest)
    detach("ash", "--force")
    if plug(guest, attach("ash")["socket"], is_new_device=True).write(2) != vguest.OK:
        verdict(True, "a disk cannot be plugged in again", "")


TWISTS = ("connected", "restarted", "namesake", "relabelled", "relabelled-and-plugged")
play(
    {twist: (partial(fenced, twist), VHOST) for twist in TWISTS}
    | {"plugged-again": (plugged_again, VHOST)}
)
