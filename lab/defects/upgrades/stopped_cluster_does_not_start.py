"""The daemons of an old release were all killed while guests wrote. This release is installed everywhere, and must serve all that they had.

The arguments are that release's commit, and where the registry comes from: `embedded`, `etcd` or `backup`. The cluster is a stored sample,
so its machines seem to have rebooted. With `live`, the real old build makes it now, and not even an unflushed write may be lost."""
import json
import re
import shutil
import sys
from pathlib import Path

from rigs import old_cluster
from rigs.old_cluster import (
    ARCHIVE,
    CHANGED_AT,
    SITE,
    STANDBYS,
    Guest,
    connect,
    nbd,
    rig,
    tw,
    uri,
)

NEW, COMMIT, SOURCE, IS_LIVE = rig.BIN, sys.argv[1], sys.argv[2], "live" in sys.argv
REGISTRY = "etcd" if SOURCE == "etcd" else "embedded"


def expect(is_so, defect):
    if not is_so:
        print(Path(rig.ROOT, "log").read_text()[-3000:], rig.run("alerts", 10).said)
        rig.verdict(True, defect)


def attempt(action):
    try:
        return action()
    except nbd.Error:
        return None


def served(address):
    def open_and_read():
        (link := connect(address)).pread(512, 0)
        return link

    expect(link := rig.until(lambda: attempt(open_and_read), 60), f"{address} is not served")
    return link


def expect_whole():
    """Checks every sector of each disk and of its standby, and who may write."""
    for disk, guest in guests.items():
        link = served(uri("dogwood", f"follow/{disk}"))
        expect(not (wrong := guest.wrong_sectors(link, kept[disk])), f"{disk} has wrong data in the sectors {wrong}")
        writer = connect(facts["holder"]) if disk == "attached" else link
        for _ in range(20):
            guest.write(writer, True)
        if disk in STANDBYS:
            def is_equal(link=link, disk=disk):
                return connect(uri("cedar", disk)).pread(rig.MIB, 0) == link.pread(rig.MIB, 0)
            expect(rig.until(lambda is_equal=is_equal: attempt(is_equal), 60), f"the standby of {disk} differs")
            old_cluster.await_standby(disk)
            expect(not (verified := rig.run(f"disk verify {disk}")).returncode, verified.said)
        last = guest.sectors(guest.issued).start
        expect(link.pread(512, last * 512) == guest.contents(guest.issued, last), f"{disk} lacks a new write")
        # From here on, the disk must stay exactly as it is.
        images[disk] = link.pread(rig.MIB, 0)
        for it in {link, writer}:
            it.shutdown()
    for address in facts["fenced"], uri("ash", "attached"):
        expect(not attempt(lambda address=address: not connect(address).pwrite(b"\3" * 512, 0)), f"{address} can write")


def expect_unchanged():
    for disk, image in images.items():
        link = served(uri("dogwood", f"follow/{disk}"))
        expect(link.pread(rig.MIB, 0) == image, f"{disk} has changed")
        link.shutdown()


def expect_backups_to_go_on():
    """The next backup marks the block that was written after the old build's, and not the whole disk."""
    old_cluster.await_standby("backed-up")
    export, dirty = nbd.NBD(), []
    export.add_meta_context("qemu:dirty-bitmap:first")
    export.connect_uri(tw("backup begin backed-up --name second --since first")["disks"][0]["uri"])
    expect(export.pread(4096, 0) == b"\1" * 4096 and export.pread(4096, CHANGED_AT) == b"\2" * 4096, "the backup has wrong data")
    for offset in CHANGED_AT, 2 * CHANGED_AT:
        export.block_status(4096, offset, lambda _context, _offset, extents, _error: dirty.append(extents[1]))
    expect(dirty == [1, 0], f"the backup's map is {dirty}")
    tw("backup end backed-up --name second")


def expect_snapshots():
    for disk in facts.get("kept", []):
        def find(disk=disk):
            return tw(f"snapshot list {disk}")[0]["disks"][0]["uri"]

        expect(address := rig.until(find, 60), f"the snapshot of {disk} is not listed")
        expect(not Guest(disk, 1).wrong_sectors(link := served(address), 1), f"the snapshot of {disk} has changed")
        link.shutdown()


def expect_archive_to_go_on():
    """The old build's point is restored, and so is one that this build adds to it."""
    def restore(disk, name):
        tw(f"archive restore {ARCHIVE} {disk} --as {name}")
        return served(uri("dogwood", f"follow/{name}"))

    for disk in facts.get("kept", [])[:3]:
        expect(not Guest(disk, 1).wrong_sectors(restore(disk, f"old-{disk}"), 1), f"the old point of {disk} is wrong")
        tw(f"archive push {ARCHIVE} {disk}")
        expect(restore(disk, f"new-{disk}").pread(rig.MIB, 0) == images[disk], f"the new point of {disk} is wrong")
        tw(f"archive verify {ARCHIVE}")


(old_cluster.fill_and_kill if IS_LIVE else old_cluster.unpack)(COMMIT, REGISTRY)
facts = json.loads(Path(SITE, "facts.json").read_text())
guests, images = {it["disk"]: Guest(**it) for it in facts["guests"]}, {}
kept = {disk: guest.acknowledged if IS_LIVE else guest.flushed for disk, guest in guests.items()}
rig.BIN = NEW
if SOURCE == "backup":
    shutil.rmtree(f"{SITE}/store")
    expect(not (restored := rig.run(f"registry restore {SITE}/registry.json --store {SITE}/store")).returncode, restored.said)
expect(old_cluster.start(NEW, REGISTRY), "the cluster does not start")
if not IS_LIVE:
    # A reboot has ended the write session that these exports name.
    served(uri("ash", "attached"))
    session = re.compile(r"@\d+-")
    asked = rig.await_("the session", lambda: (it := tw("disk attach attached --host birch")["nbd_uri"]) != facts["holder"] and it)
    facts |= {name: session.sub(session.search(asked)[0], facts[name]) for name in ("holder", "fenced")}
    expect(facts["holder"] == asked, f"the attachment is now {asked}")
expect_whole()
expect_backups_to_go_on()
expect_snapshots()
expect_archive_to_go_on()
expect(rig.image("imported").startswith(f"{SITE}/ash/copies/"), "the imported disk has no image of its own")

status = tw("upgrade finish")
expect({it["version"] for it in status["hosts"]} == {status["cluster_version"]}, f"the upgrade is not finished: {status}")
# A restore forgets the moves that were under way.
moves = [it["id"] for it in tw("move list") if it["state"] not in ("completed", "failed", "aborted")]
expect(len(moves) == (0 if SOURCE == "backup" else 2), f"the moves are {tw('move list')}")
for move in moves:
    old_cluster.await_ready(move)
    tw(f"move complete {move} --wait")
tw(f"evacuation return {facts['evacuation']} --wait")
expect(rig.show("evacuated")["owner"] == "elm", "the evacuated disk has not returned")
expect_unchanged()
expect_whole()

for agent in rig.started[-len(old_cluster.HOSTS) :]:
    agent.kill()
    agent.wait()
assert old_cluster.start_agents()
expect_unchanged()
expect_whole()
expect_snapshots()
rig.verdict(False, "", "all opens whole")
