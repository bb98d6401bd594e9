"""A VM with four queues on vhost-user takes hundreds of sound steps in a random order: migrations, paused or not, saves and
restores, reboots of the guest, new boots, forced starts, and restarts of its agent and of the registry. It must never be refused."""

import os
import random
import time

from rigs import hypervisors, loopback, vguest
from rigs.hypervisors import HOSTS, VHOST, Hypervisor, boot, expect_served, play
from rigs.loopback import until, verdict

RINGS = 4
STEPS = 300


def with_queues(self: hypervisors.Vhost, attachment: hypervisors.Attachment) -> None:
    self.guest = vguest.Guest(rings=RINGS, size=16, slot_bytes=4096)
    Hypervisor.__init__(self, attachment)


def reboot(vm: hypervisors.Vhost) -> None:
    """QEMU resets the device, and forgets its inflight region."""
    vm.pause()
    guest = vm.guest
    guest.ram[:] = bytes(guest.bytes)
    guest.offered, guest.taken = [0] * RINGS, [0] * RINGS
    for descriptor in guest.inflight[1] if guest.inflight else ():
        os.close(descriptor)
    guest.inflight = None


def walk(seed: int) -> None:
    chance, history = random.Random(seed), []
    hypervisors.create()
    vm = boot("ash", 1)
    odds = {"migrate": 12, "restore": 4, "reboot": 2, "boot": 0.5, "force": 0.3}
    odds |= {"agent": 0.7, "registry": 0.3}
    for step in chance.choices(list(odds), list(odds.values()), k=STEPS):
        other = chance.choice([it for it in HOSTS if it != vm.host])
        history.append(step)
        if step == "migrate":
            vm = hypervisors.migrate(vm, other)
        elif step == "restore":
            memory = vm.save()
            time.sleep(0.3)
            vm = hypervisors.restore(memory, chance.choice(HOSTS))
            assert vm, f"a restore is refused after {history[-10:]}"
        elif step == "reboot":
            reboot(vm)
        elif step in ("boot", "force"):
            vm.shut_down()
            hypervisors.await_end_of_run()
            vm = boot(vm.host, 1) if step == "boot" else boot(other, 1, "--force")
        elif step == "agent":
            vm.resume()
            hypervisors.restart(vm.host)
            assert until(vm.reconnect, 10)
        else:
            hypervisors.restore_registry(loopback.back_up(str(len(history))))
        if chance.random() < 0.5:
            vm.resume()
            ring = chance.randrange(RINGS)
            write = vm.guest.submit(vguest.WRITE, 1 << 20, bytes(4096), ring=ring)
            if not vm.succeeds(write, time.time() + 20):
                verdict(True, f"a write fails after {history[-10:]}", "")
    expect_served(vm, "the VM, at the end,")


hypervisors.Vhost.__init__ = with_queues
play({"first": (lambda: walk(1), VHOST), "second": (lambda: walk(2), VHOST)})
