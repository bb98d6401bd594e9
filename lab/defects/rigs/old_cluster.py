#!/usr/bin/python3
"""A cluster of an old release that has a disk in each state, and whose daemons were all killed while guests wrote.

Run as a script, this stores such a cluster as a sample, from the real build of each commit that it is given:

    lab/defects/rigs/old_cluster.py 7da652d4 14f354d1 805ffc35 7fea7fea b108e9c6

A sample is a whole ext4 file system, because a copy tells by its inodes and times whether its files were put back from a backup. It is
always mounted at the same path, and its daemons have the same ports. So to them it looks like a machine that has rebooted."""
import json
import struct
import subprocess
import sys
import threading
import zlib
from pathlib import Path

from rigs import cluster as rig
from rigs import releases
from rigs.cluster import MIB, ROOT, await_, nbd, sh, spawn, tw

SAMPLES = Path(__file__).resolve().parents[2] / "formats/samples"
SITE, DEVICE = "/mnt", f"{ROOT}/device"
HOSTS = {"ash": "north", "birch": "north", "cedar": "south", "dogwood": "south", "elm": "south"}
STORES = {"embedded": f"{SITE}/store", "etcd": "etcd://127.0.0.1:2379"}
SECTOR, SECTORS = 512, 2048
DISKS = ["plain", "sync", "async", "moved", "copying", "held", "attached", "imported", "evacuated"]
STANDBYS = {"sync": "--sync", "async": "", "imported": "", "backed-up": ""}
# This block of `backed-up` is written after its first backup.
CHANGED_AT = 16 * MIB
# From version 12 on, these disks have a snapshot and a point in the archive, both of their first write.
KEPT, ARCHIVE = ["plain", "sync", "async", "moved", "held"], f"file://{SITE}/archive --key {SITE}/archive.key"


class Guest:
    """Writes sectors that name their write. The writes follow from the disk's name, so three counts describe all that it has done."""

    def __init__(self, disk: str, issued: int = 0, acknowledged: int = 0, flushed: int = 0) -> None:
        self.disk, self.issued, self.acknowledged, self.flushed = disk, issued, acknowledged, flushed

    def sectors(self, write: int) -> range:
        """The first write fills the disk."""
        start, count = divmod(zlib.crc32(f"{self.disk} {write}".encode()) % (SECTORS * 24), 24)
        return range(start, min(start + count + 1, SECTORS)) if write > 1 else range(SECTORS)

    def contents(self, write: int, sector: int) -> bytes:
        return struct.pack("<HHI", DISKS.index(self.disk), sector // 8, write) * (SECTOR // 8)

    def write(self, link: nbd.NBD, flushes: bool) -> None:
        self.issued += 1
        sectors = self.sectors(self.issued)
        link.pwrite(b"".join(self.contents(self.issued, it) for it in sectors), sectors.start * SECTOR)
        self.acknowledged = self.issued
        if flushes:
            link.flush()
            self.flushed = self.issued

    def wrong_sectors(self, link: nbd.NBD, kept: int) -> list[int]:
        """The sectors that have neither their last write among the first `kept`, nor a later one."""
        allowed = [[] for _ in range(SECTORS)]
        for write in range(1, self.issued + 1):
            for sector in self.sectors(write):
                allowed[sector] = [*(allowed[sector] if write > kept else []), self.contents(write, sector)]
        data = link.pread(SECTORS * SECTOR, 0)
        return [it for it in range(SECTORS) if data[it * SECTOR : (it + 1) * SECTOR] not in allowed[it]]


def uri(host: str, export: str) -> str:
    return f"nbd://127.0.0.1:{7600 + list(HOSTS).index(host)}/{export}"


def connect(address: str) -> nbd.NBD:
    link = nbd.NBD()
    link.connect_uri(address)
    return link


def pretend(path: str, text: str) -> None:
    """Gives a file of this machine other contents, in this mount namespace only."""
    if Path(path).exists():
        stand_in = Path(ROOT, Path(path).name)
        stand_in.write_text(text)
        sh(f"mount --bind {stand_in} {path}")


def mount() -> None:
    sh(f"mount -o loop {DEVICE} {SITE}")
    sh("mount -t sysfs none /sys")  # This hides the network cards of the real machine.
    pretend("/etc/machine-id", "5a" * 16 + "\n")


def start(binary: str, registry: str) -> bool:
    """Starts every daemon, and returns whether all hosts are up."""
    rig.BIN = binary
    if registry == "etcd":
        url = "http://127.0.0.1:2379"
        spawn(f"etcd --data-dir {SITE}/etcd --listen-client-urls {url} --advertise-client-urls {url}")
    spawn(f"{binary} controller --listen 127.0.0.1:7400 --store {STORES[registry]}")
    return start_agents()


def start_agents() -> bool:
    for number, (host, rack) in enumerate(HOSTS.items()):
        ports = f"--listen 127.0.0.1:{7500 + number} --nbd 127.0.0.1:{7600 + number}"
        spawn(f"{rig.BIN} agent --name {host} --rack {rack} --data {SITE}/{host} {ports} --reserve 8M --compression off --allow-import {SITE}")
    return rig.until(are_all_up, 60)


def are_all_up() -> bool:
    listed = rig.run("host list --json")
    return not listed.returncode and sum(it["up"] for it in json.loads(listed.stdout)) == len(HOSTS)


def await_standby(disk: str) -> None:
    await_(f"the standby of {disk}", lambda: rig.show(disk)["standby"]["state"] == "current")


def await_ready(move: str) -> None:
    await_(f"move {move}", lambda: tw(f"move show {move}")["state"] == "ready")


def fill_and_kill(commit: str, registry: str) -> None:
    """Leaves the cluster in SITE, with a backup of its registry, and with `facts.json` for whoever checks it."""
    sh(f"rm -f {DEVICE} && truncate -s 1G {DEVICE} && mkfs.ext4 -q -b 4096 -N 1024 -J size=4 {DEVICE}")
    mount()
    assert start(releases.binary_of(commit), registry)
    guests = {disk: Guest(disk) for disk in DISKS}
    sh(f"truncate -s {SECTORS * SECTOR} {SITE}/imported.raw")
    for disk, guest in guests.items():
        host = "elm" if disk == "evacuated" else "ash"
        tw(f"disk import {disk} --path {SITE}/imported.raw --host ash" if disk == "imported" else f"disk create {disk} --size 1M --host {host}")
        guest.write(link := connect(uri(host, disk)), True)
        link.shutdown()
    evacuation = tw("evacuate --host elm --wait")["id"]
    kept = KEPT if tw("upgrade status")["cluster_version"] >= 12 else []
    if kept:
        tw(f"archive init {ARCHIVE}")
    for disk in kept:
        tw(f"snapshot create {disk} --name first")
        tw(f"archive push {ARCHIVE} {disk}")

    tw("disk create backed-up --size 64M --host birch")
    backed_up = connect(uri("birch", "backed-up"))
    backed_up.pwrite(b"\1" * 4096, 0, nbd.CMD_FLAG_FUA)
    for disk, flags in STANDBYS.items():
        tw(f"standby add {disk} --to cedar {flags}")
        await_standby(disk)
    tw("backup begin backed-up --name first")
    tw("backup end backed-up --name first")
    backed_up.pwrite(b"\2" * 4096, CHANGED_AT, nbd.CMD_FLAG_FUA)

    fenced = tw("disk attach attached --host ash")["nbd_uri"]
    guests["attached"].write(connect(fenced), True)
    holder = tw("disk attach attached --host birch --force")["nbd_uri"]
    tw("move start moved --to birch --wait")
    await_ready(tw("move start held --to cedar --hold")["id"])
    copying = tw("move start copying --to dogwood --limit 100KB --hold")["id"]
    await_("the slow move to send data", lambda: tw(f"move show {copying}")["bytes_sent"] > MIB // 8)
    tw(f"registry backup {SITE}/registry.json")

    def keep_writing(guest: Guest, flush_interval: int) -> None:
        link = connect(holder if guest.disk == "attached" else uri("dogwood", f"follow/{guest.disk}"))
        try:
            while True:
                guest.write(link, guest.issued % flush_interval == 0)
                threading.Event().wait(0.002)
        except nbd.Error:
            return

    writers = [guest for disk, guest in guests.items() if disk != "copying"]
    threads = [threading.Thread(target=keep_writing, args=(guest, (2, 37)[n % 2]), daemon=True) for n, guest in enumerate(writers)]
    for thread in threads:
        thread.start()
    await_("the guests' writes", lambda: all(guest.flushed > 60 for guest in writers))
    assert tw(f"move show {copying}")["state"] != "ready"
    for daemon in rig.started:
        daemon.kill()
    rig.stop_all()
    for thread in threads:
        thread.join()
    facts = {"guests": [vars(guest) for guest in guests.values()], "holder": holder, "fenced": fenced, "evacuation": evacuation, "kept": kept}
    Path(SITE, "facts.json").write_text(json.dumps(facts))


def sample(commit: str, registry: str) -> Path:
    return SAMPLES / f"{commit}-{registry}.tar.xz"


def unpack(commit: str, registry: str) -> None:
    sh(f"tar --extract --file {sample(commit, registry)}")
    mount()


def store(commit: str, registry: str) -> None:
    pretend("/proc/sys/kernel/random/boot_id", "5a5a5a5a-5a5a-4a5a-9a5a-5a5a5a5a5a5a\n")
    fill_and_kill(commit, registry)
    await_("the file system to be free", lambda: not sh(f"sync -f {SITE} && fstrim {SITE} && umount {SITE}", False).returncode)
    SAMPLES.mkdir(exist_ok=True)
    sh(f"fallocate --dig-holes device && tar --create --sparse --owner 0 --group 0 device | xz -9e >{sample(commit, registry)}")


if __name__ == "__main__":
    if sys.argv[-1] in STORES:
        store(*sys.argv[1:])
    else:
        for wanted in sys.argv[1:]:
            for kind in STORES:
                subprocess.run(["unshare", "-nm", sys.executable, __file__, wanted, kind], check=True)
