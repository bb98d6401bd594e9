"""The cloud as its users and operators see it. This runs on the control host."""

import contextlib
import json
import re
import subprocess
import sys
import time
from collections import namedtuple
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "cloud"))
from catalog import administrator

HOSTS = ["ash", "birch", "cedar"]
# This is no speed target. It must outlast OpenStack's own timeouts on a busy machine.
TIMEOUT_SECONDS = 240
ACCESS = ["--tls", "/shared/tls/operator-control", "--controller", "control:7400,control:7410"]
SESSION = administrator()

Report = namedtuple("Report", "boot sectors found synced")


def api(base, version=""):
    def call(method, path, body=None, headers=(), **more):
        headers = {"OpenStack-API-Version": version, **dict(headers)}
        reply = SESSION.request(f"http://control:{base}/{path}", method, json=body, headers=headers, **more)
        return reply.json() if reply.content else None

    return call


nova, cinder = api("8774/v2.1", "compute 2.93"), api("8776/v3", "volume 3.68")
glance, neutron, placement = api("9292/v2"), api("9696/v2.0"), api("8778", "placement 1.36")


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, stdin=subprocess.DEVNULL, text=True).stdout


def on(host, script):
    return run("ssh", host, script)


def tidewater(*words):
    return json.loads(run("tidewater", *words, "--json", *ACCESS))


def until(what, probe):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := probe()):
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.5)
    return result


def boot_id(host):
    return on(host, "cat /proc/sys/kernel/random/boot_id")


def service(host):
    return nova("GET", f"os-services?host={host}")["services"][0]


def are_hosts_up():
    with contextlib.suppress(subprocess.CalledProcessError):
        return tidewater("status")["hosts_up"] == len(HOSTS)


def pools():
    return cinder("GET", "scheduler-stats/get_pools?detail=true")["pools"]


def prepare():
    """Waits for the services, and makes the image and the flavors unless they exist."""
    # Neutron fails if its first query is for ports, as Nova's is.
    neutron("GET", "networks")
    until("the compute hosts", lambda: len(nova("GET", "os-hypervisors")["hypervisors"]) == len(HOSTS))
    until("Cinder's back end", lambda: any(it["capabilities"]["free_capacity_gb"] for it in pools()))
    until("Tidewater's hosts", are_hosts_up)
    # A hypervisor is listed before Placement has its resources.
    candidates = "allocation_candidates?resources=VCPU:1&required=COMPUTE_NODE"
    until("Placement", lambda: len(placement("GET", candidates)["provider_summaries"]) == len(HOSTS))
    cinder("PUT", "os-quota-class-sets/default", {"quota_class_set": {"volumes": 100}})
    if glance("GET", "images?name=guest")["images"]:
        return
    formats = {"disk_format": "raw", "container_format": "bare"}
    made = glance("POST", "images", {"name": "guest", "visibility": "public", **formats})
    data = Path("/shared/guest/boot.raw").read_bytes()
    glance("PUT", f"images/{made['id']}/file", headers={"Content-Type": "application/octet-stream"}, data=data)
    for name, memory, disk in ("small", 192, 1), ("large", 256, 1), ("restless", 192, 3):
        nova("POST", "flavors", {"flavor": {"id": name, "name": name, "ram": memory, "vcpus": 1, "disk": disk}})


def image():
    return glance("GET", "images?name=guest")["images"][0]["id"]


def give_trait(host, trait):
    placement("PUT", f"traits/{trait}")
    (provider,) = placement("GET", f"resource_providers?name={host}")["resource_providers"]
    path = f"resource_providers/{provider['uuid']}/traits"
    present = placement("GET", path)
    placement("PUT", path, present | {"traits": list({trait, *present["traits"]})})


def server_group(policy):
    return nova("POST", "os-server-groups", {"server_group": {"name": "group", "policy": policy}})["server_group"]["id"]


def volume_type(extra_specs=None, qos=None):
    name = f"type-{time.time_ns()}"
    made = cinder("POST", "types", {"volume_type": {"name": name, "extra_specs": extra_specs or {}}})["volume_type"]
    if qos:
        limits = cinder("POST", "qos-specs", {"qos_specs": {"name": name, **qos}})["qos_specs"]
        cinder("GET", f"qos-specs/{limits['id']}/associate?vol_type_id={made['id']}")
    return name


class Volume:
    def __init__(self, status="available", **fields):
        self.id = cinder("POST", "volumes", {"volume": {"size": 1, **fields}})["volume"]["id"]
        self.wait(status)

    def show(self):
        return cinder("GET", f"volumes/{self.id}")["volume"]

    def attachments(self):
        """These include any that is only reserved."""
        return cinder("GET", f"attachments?volume_id={self.id}")["attachments"]

    def disk(self):
        return tidewater("disk", "show", self.id)

    def wait(self, status):
        until(f"{self.id} to be {status}", lambda: self.show()["status"].startswith((status, "error")))
        assert self.show()["status"] == status, self.show()

    def act(self, action, **arguments):
        return cinder("POST", f"volumes/{self.id}/action", {action: arguments})


class Server:
    """A guest that boots from `root` or, without one, from a local disk."""

    def __init__(self, root, host="ash", flavor="small", group=None, is_awaited=True):
        self.volumes = {"vda": root} if root else {}
        self.reports = {}
        request = {"name": "guest", "flavorRef": flavor, "networks": "none", "host": host}
        if root:
            mapping = {"boot_index": 0, "uuid": root.id, "source_type": "volume", "destination_type": "volume"}
            request["block_device_mapping_v2"] = [mapping]
        else:
            request["imageRef"] = image()
        hints = {"group": group} if group else {}
        self.id = nova("POST", "servers", {"server": request, "os:scheduler_hints": hints})["server"]["id"]
        if is_awaited:
            self.wait()

    def show(self):
        return nova("GET", f"servers/{self.id}")["server"]

    def host(self):
        return self.show()["OS-EXT-SRV-ATTR:host"]

    def wait(self, status="ACTIVE"):
        until("Nova's task", lambda: (it := self.show())["status"] != "BUILD" and not it["OS-EXT-STS:task_state"])
        shown = self.show()
        assert shown["status"] == status, (shown["status"], shown.get("fault"))

    def order(self, action, arguments=None):
        return nova("POST", f"servers/{self.id}/action", {action: arguments})

    def act(self, action, arguments=None, status="ACTIVE"):
        self.order(action, arguments)
        self.wait(status)

    def start_migration(self, host):
        self.order("os-migrateLive", {"host": host, "block_migration": "auto"})

    def migrate(self, host, status="ACTIVE"):
        self.start_migration(host)
        self.wait(status)
        assert self.host() == host, "the migration has failed"

    def migrations(self):
        return nova("GET", f"os-migrations?instance_uuid={self.id}")["migrations"]

    def plug(self, volume):
        nova("POST", f"servers/{self.id}/os-volume_attachments", {"volumeAttachment": {"volumeId": volume.id}})
        volume.wait("in-use")
        self.volumes["vdb"] = volume

    def delete(self):
        nova("DELETE", f"servers/{self.id}")
        until("the deletion", lambda: self.id not in [it["id"] for it in nova("GET", "servers")["servers"]])

    def report(self, device):
        """The guest's last word on a disk. Fails if it has seen an error or wrong data there."""
        console = self.order("os-getConsoleOutput", {})["output"]
        assert f"FAILED {device}" not in console, console[-2000:]
        return last_report(console, device)

    def check(self, rebooted=False):
        """The guest goes on writing, and has lost nothing. Nova, Cinder and Tidewater agree on where it is."""
        for device, volume in self.volumes.items():
            self._check_writes(device, rebooted)
            self._check_place(volume)

    def _check_writes(self, device, rebooted):
        before = self.reports.get(device)
        old_boot = rebooted and before.boot
        first = until("the guest", lambda: (it := self.report(device)) and it.boot != old_boot and it)
        now = until("more writes", lambda: (it := self.report(device)).synced > first.synced + 8 and it)
        if before:
            assert now.found >= before.synced if rebooted else now.boot == before.boot, (before, now)
        self.reports[device] = now

    def _check_place(self, volume):
        host = self.host()
        until(f"Cinder to have only {host}", lambda: [it["host_name"] for it in volume.show()["attachments"]] == [host])
        until(f"Tidewater to have only {host}", lambda: volume.disk()["attached"] == [host])
        until("one attachment", lambda: len(volume.attachments()) == 1 and volume.show()["status"] == "in-use")
        until(f"{volume.id} to follow to {host}", lambda: volume.disk()["owner"] == host)


def last_report(console, device):
    lines = re.findall(rf"synced {device} (\S+) (\d+) (\d+) (\d+) \.", console)
    return Report(lines[-1][0], *map(int, lines[-1][1:])) if lines else None
