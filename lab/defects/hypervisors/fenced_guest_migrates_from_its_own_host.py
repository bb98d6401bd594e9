"""A guest on NBD is fenced while it is idle, and its host gets a new attachment that nobody has used. A script then migrates it by
the steps of docs/guests.md, with `--from ash`. That must be refused (P58, P131). Instead the guest arrives and writes from its old cache.
This hypervisor sends no flush as it stops. QEMU does, and its migration then fails.

  loss      The disk's owner dies, and `failover --accept-loss` starts it from a standby that lacks the guest's last write.
  returned  Another guest is forced onto the disk and writes, and the disk is then attached to ash again.
  beside    The same, and a rightful guest then boots on ash.
  control   The same as `returned`, but the script names the guest's run.
"""

import signal
from functools import partial

from rigs import hypervisors, loopback, rig

PROTOCOLS = ("nbd", "tcp")


def migrate(source, origin):
    assert not source.writes(3), "the guest has not been fenced"
    destination = hypervisors.receive("db", "birch", f"--successor --from {origin}")
    if destination:
        hypervisors.switch(source, destination)
        hypervisors.hand_over(origin, destination)
    hypervisors.expect_barred(destination, "a fenced guest that was migrated")


def loss():
    hypervisors.create("cedar")
    source = hypervisors.boot("ash", 1)
    loopback.protect("db", "dogwood")
    rig.agents["dogwood"]["p"].send_signal(signal.SIGSTOP)
    assert source.writes(2), "the guest cannot write"
    for host in "cedar", "dogwood":
        loopback.kill(host)
    loopback.start_agent("dogwood")
    assert rig.until(lambda: rig.tw("failover --host cedar --accept-loss 15m"), 60, 1), "the failover is refused"
    assert hypervisors.on_disk() == 1, "no write was lost"
    migrate(source, "ash")


def returned(names_run=False):
    hypervisors.create("cedar")
    source = hypervisors.boot("ash", 1)
    hypervisors.boot("dogwood", 2, "--force").shut_down()
    hypervisors.detach("dogwood", "--force")
    hypervisors.attach("ash")
    migrate(source, source.run if names_run else "ash")


def beside():
    hypervisors.create("cedar")
    fenced = hypervisors.boot("ash", 1)
    hypervisors.boot("dogwood", 1, "--force").shut_down()
    rightful = hypervisors.boot("ash", 2, "--force")
    migrate(fenced, "ash")
    hypervisors.expect_served(hypervisors.migrate(rightful, "birch"), "the holder, named by its run,")


hypervisors.play({"beside": (beside, ("nbd",)),
                  "loss": (loss, PROTOCOLS), "returned": (returned, PROTOCOLS), "control": (partial(returned, True), PROTOCOLS)})
