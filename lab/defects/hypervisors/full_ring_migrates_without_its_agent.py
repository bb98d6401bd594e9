"""A guest on vhost-user-blk has just had a whole ring of requests answered. Its agent dies, and it migrates. No write is lost,
so it must go on (P62). With `control` it has had only one request at a time."""

from functools import partial

from rigs import loopback, vguest
from rigs.hypervisors import (
    VHOST,
    boot,
    create,
    expect,
    expect_served,
    hand_over,
    play,
    switch,
)


def migrate(is_full: bool) -> None:
    create("cedar")
    source = boot("ash", 1)
    destination, guest = expect(source, "birch"), source.guest
    reads = [guest.submit(vguest.READ, 0, length=512) for _ in range(guest.size if is_full else 1)]
    assert all(guest.wait(read) == vguest.OK for read in reads)
    loopback.kill("ash")
    switch(source, destination)
    assert hand_over(source.run, destination)
    expect_served(destination, "a guest that has migrated with a full ring")


play({"full": (partial(migrate, True), VHOST), "control": (partial(migrate, False), VHOST)})
