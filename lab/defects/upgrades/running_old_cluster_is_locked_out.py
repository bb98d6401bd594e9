"""An operator skips a release, and gives this one to the controllers while the old agents still serve a guest. The controllers must change
nothing, so that the old ones can come back. After a stop of the whole cluster they must take over its VMs and its unfinished rollout.

The arguments are the old release's commit, and `embedded` or `etcd`, which has two controllers. With `late`, the agents have had no
controller for half a minute."""
import sys
import time

from rigs import old_cluster
from rigs.old_cluster import Guest, connect, releases, rig, tw, uri

NEW, OLD, HAS_ETCD = rig.BIN, releases.binary_of(sys.argv[1]), "etcd" in sys.argv
STORE, PORTS = ("etcd://127.0.0.1:2379", (7400, 7401)) if HAS_ETCD else (f"{rig.ROOT}/store", (7400,))
rig.ENV["TIDEWATER_CONTROLLER"] = ",".join(f"127.0.0.1:{port}" for port in PORTS)
old_cluster.SITE = rig.ROOT


def start_controllers(binary):
    return [rig.spawn(f"{binary} controller --listen 127.0.0.1:{port} --store {STORE}") for port in PORTS]


def stop(daemons):
    for daemon in daemons:
        daemon.terminate()
    for daemon in daemons:
        daemon.wait()


def expect(is_so, defect):
    if not is_so:
        print(rig.sh("tail -n 30 log").stdout)
        rig.verdict(True, defect)


if HAS_ETCD:
    rig.spawn("etcd --data-dir etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379")
rig.BIN, controllers = OLD, start_controllers(OLD)
assert old_cluster.start_agents()
agents, guests = rig.started[-len(old_cluster.HOSTS) :], [Guest("plain"), Guest("sync")]
for guest in guests:
    tw(f"disk create {guest.disk} --size 1M --host ash --vm web")
    guest.write(link := connect(uri("elm", f"follow/{guest.disk}")), True)
    link.shutdown()
tw("vm protect web --to cedar --sync")
for guest in guests:
    old_cluster.await_standby(guest.disk)
has_rollouts = not rig.run("rollout --help").returncode
if has_rollouts:
    tw("vm set web --apart fronts")
    rollout = tw("rollout start --host ash --host birch --host cedar --max-out 1 --return")["id"]
    rig.await_("a ready host", lambda: any(it["state"] == "ready" for it in tw(f"rollout show {rollout}")["hosts"]))
link = connect(uri("elm", "follow/sync"))

stop(controllers)
time.sleep(30 * ("late" in sys.argv))
controllers = start_controllers(NEW)
for _ in range(200):
    guests[1].write(link, True)
    time.sleep(0.1)
stop(controllers)
controllers = start_controllers(OLD)
expect(rig.until(old_cluster.are_all_up, 30), "the old controllers cannot come back, although their agents never stopped")
guests[1].write(link, True)
link.shutdown()

stop(agents + controllers)
rig.BIN = NEW
start_controllers(NEW)
expect(old_cluster.start_agents(), "the cluster does not start")
tw("upgrade finish")
if has_rollouts:
    expect("fronts" in str(tw("vm show web")), f"the VM has lost its rule: {tw('vm show web')}")
    ended = rig.run(f"rollout work {rollout} --exec true", 120)
    expect(not ended.returncode, f"the rollout does not end: {ended.said}")
    expect({rig.show(it.disk)["owner"] for it in guests} == {"ash"}, "the VM has not returned")
expect(len(tw("vm show web")["disks"]) == len(guests), "the VM has lost a disk")
for guest in guests:
    old_cluster.await_standby(guest.disk)
    expect(not guest.wrong_sectors(connect(uri("elm", f"follow/{guest.disk}")), guest.flushed), f"{guest.disk} has wrong data")
rig.verdict(False, "", "the old cluster is taken over only once it has stopped, and is whole")
