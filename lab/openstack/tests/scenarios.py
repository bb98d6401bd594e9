"""What `scripts/test-openstack` plays. Each test uses only the interfaces of OpenStack's users and operators."""

import contextlib
import subprocess
import unittest
from pathlib import Path
from unittest import mock

import cloud
from cloud import (
    HOSTS,
    Server,
    Volume,
    cinder,
    glance,
    image,
    nova,
    on,
    tidewater,
    until,
    volume_type,
)


def setUpModule():
    cloud.prepare()


class Scenario(unittest.TestCase):
    def boot(self, **fields):
        server = Server(Volume(imageRef=image(), **fields))
        self.addCleanup(server.delete)
        server.check()
        return server, server.volumes["vda"]


class Short(Scenario):
    def test_a_guest_with_two_volumes_migrates_around_the_cloud(self):
        server, _ = self.boot()
        server.plug(Volume(volume_type=volume_type({"tidewater:standby": "sync"})))
        server.check()
        for host in "birch", "cedar", "ash":
            server.migrate(host)
            server.check()
        server.act("reboot", {"type": "HARD"})
        server.check(rebooted=True)

    def test_a_nova_with_other_private_names_is_refused(self):
        from nova import exception, objects

        objects.register_all()
        from tidewater_openstack.compute import Driver, LibvirtDriver

        for replacement, complaint in (None, "is gone"), (lambda self, xml: None, "no longer begins with"):
            with mock.patch.object(LibvirtDriver, "_create_guest", replacement):
                self.assertRaisesRegex(exception.InvalidConfiguration, f"_create_guest {complaint}", Driver, None)


class Servers(Scenario):
    def test_cold_moves(self):
        server, _ = self.boot()
        server.act("resize", {"flavorRef": "large"}, "VERIFY_RESIZE")
        server.check(rebooted=True)
        server.act("revertResize")
        server.check(rebooted=True)
        server.act("migrate", {"host": "cedar"}, "VERIFY_RESIZE")
        server.order("confirmResize")
        until("the confirmation", lambda: server.show()["status"] == "ACTIVE")
        server.check(rebooted=True)
        server.order("shelve")
        until("the shelving", lambda: server.show()["status"] == "SHELVED_OFFLOADED")
        server.act("unshelve", {"host": "birch"})
        server.check(rebooted=True)

    def test_memory_outlasts_a_suspension_and_a_paused_migration(self):
        server, _ = self.boot()
        for _ in range(2):
            server.act("suspend", status="SUSPENDED")
            server.act("resume")
            server.check()
        server.act("pause", status="PAUSED")
        server.migrate("birch", "PAUSED")
        server.act("unpause")
        server.check()

    def test_a_volume_beside_a_local_root_disk(self):
        server, volume = Server(None), Volume()
        self.addCleanup(server.delete)
        until("the boot", lambda: server.report("vda"))
        server.plug(volume)
        server.check()
        server.migrate("birch")
        server.check()
        nova("DELETE", f"servers/{server.id}/os-volume_attachments/{volume.id}")
        volume.wait("available")
        self.assertFalse(volume.disk().get("attached") or volume.disk().get("vm"))


class Volumes(Scenario):
    def test_growth_copies_and_a_rebuild(self):
        server, root = self.boot()
        clone = Volume(source_volid=root.id)
        uploaded = clone.act("os-volume_upload_image", image_name="copy", disk_format="qcow2")
        copy = uploaded["os-volume_upload_image"]["image_id"]
        until("the upload", lambda: glance("GET", f"images/{copy}")["status"] == "active")
        twin = Server(Volume(imageRef=copy), "birch")
        self.addCleanup(twin.delete)
        twin.reports = dict(server.reports)
        twin.check(rebooted=True)

        root.act("os-extend", new_size=2)
        until("the guest to see the size", lambda: server.report("vda").sectors == 4 << 20)
        root.wait("in-use")
        old = server.reports.pop("vda")
        server.act("rebuild", {"imageRef": image()})
        until("the new guest", lambda: (it := server.report("vda")) and it.boot != old.boot)
        server.check()
        self.assertEqual(server.reports["vda"].found, 0)

    def test_a_type_sets_the_standby_and_the_limits(self):
        volume = Volume(volume_type=volume_type({"tidewater:standby": "Async "}, {"total_iops_sec": "500"}))
        self.assertEqual((volume.disk()["standby"]["mode"], volume.disk()["limits"]["iops"]), ("async", 500))
        volume.act("os-retype", new_type=volume_type({"tidewater:standby": "sync"}))
        volume.wait("available")
        self.assertEqual(volume.disk()["standby"]["mode"], "sync")
        self.assertIsNone(volume.disk().get("limits", {}).get("iops"))

    def test_what_is_not_supported_is_refused(self):
        Volume("error", volume_type=volume_type({"multiattach": "<is> True"}))
        Volume("error", volume_type=volume_type({"tidewater:standby": "yes"}))
        Volume("error", volume_type=volume_type(qos={"read_iops_sec": "5"}))
        path = "snapshots/" + cinder("POST", "snapshots", {"snapshot": {"volume_id": Volume().id}})["snapshot"]["id"]
        until("the refusal", lambda: cinder("GET", path)["snapshot"]["status"] == "error")
        cinder("DELETE", path)


@contextlib.contextmanager
def killed(host, *services):
    names = " ".join(services)
    on(host, f"systemctl kill --signal KILL {names}")
    try:
        yield
    finally:
        on(host, f"systemctl restart {names}")
        until("Tidewater's hosts", are_hosts_up)


def are_hosts_up():
    with contextlib.suppress(subprocess.CalledProcessError):
        return tidewater("status")["hosts_up"] == len(HOSTS)


class Evacuations(Scenario):
    """The old guest runs on in both cases, so only the fence keeps it out."""

    def evacuate(self, *services):
        server, root = self.boot(volume_type=volume_type({"tidewater:standby": "sync"}))
        until("the standby", lambda: root.disk()["standby"]["can_promote"])
        service = "os-services/" + nova("GET", "os-services?host=ash")["services"][0]["id"]
        with killed("ash", *services):
            nova("PUT", service, {"forced_down": True})
            server.act("evacuate", {})
            server.check(rebooted=True)
            old = cloud.last_report(on("ash", f"cat /srv/instances/{server.id}/console.log"), "vda")
            self.assertGreaterEqual(server.reports["vda"].found, old.synced)
        until("Nova to remove the old guest", lambda: not nova("GET", "os-migrations?status=done")["migrations"])
        nova("PUT", service, {"forced_down": False})
        until("ash", lambda: nova("GET", "os-services?host=ash")["services"][0]["state"] == "up")
        server.migrate("ash")
        server.check()

    def test_from_a_host_whose_agent_is_dead_too(self):
        self.evacuate("nova-compute", "tidewater-agent")

    def test_from_a_host_that_still_serves(self):
        self.evacuate("nova-compute")


class Kills(Scenario):
    """Each kills one service while the memory is on its way, and keeps it down until the guest has arrived."""

    @contextlib.contextmanager
    def migration_without(self, host, service, signal_for_new_qemu="CONT"):
        self.server, self.root = self.boot()
        self.server.start_migration("birch")
        # The copy stands still while the new QEMU is stopped.
        qemu = f"$(cat /run/libvirt/qemu/{self.server.show()['OS-EXT-SRV-ATTR:instance_name']}.pid)"
        copying = "ss -Htn state established '( sport >= 49152 and sport <= 49215 )' -p | grep -q qemu"
        on("birch", f'timeout {cloud.TIMEOUT_SECONDS} sh -c "until {copying}; do :; done" && kill -STOP {qemu}')
        with killed(host, service):
            on("birch", f"kill -{signal_for_new_qemu} {qemu}")
            until("libvirt's migration", lambda: len(self.hosts_with_qemu()) == 1)
            yield

    def hosts_with_qemu(self):
        return [host for host in ("ash", "birch") if self.server.id in on(host, "virsh list --uuid")]

    def check(self):
        self.server.wait()
        self.assertEqual(self.hosts_with_qemu(), [self.server.host()])
        self.server.check()

    def test_the_controller(self):
        with self.migration_without("control", "tidewater-controller"):
            pass
        self.check()

    def test_the_sources_agent(self):
        with self.migration_without("ash", "tidewater-agent"):
            pass
        self.check()

    def test_cinder_volume(self):
        with self.migration_without("control", "cinder-volume"):
            until("the handover", lambda: self.root.disk()["holder"]["host"] == "birch")
        self.check()

    def test_the_destinations_nova(self):
        with self.migration_without("birch", "nova-compute"):
            until("the handover", lambda: self.root.disk()["holder"]["host"] == "birch")
        self.check()

    def test_the_sources_nova(self):
        with self.migration_without("ash", "nova-compute"):
            self.assertEqual(self.root.disk()["holder"]["host"], "ash")
        until("the guest to hold its volume", lambda: [self.root.disk()["holder"]["host"]] == self.hosts_with_qemu())
        until("Nova to name the new host", lambda: self.server.host() == "birch")
        self.check()

    def test_the_sources_nova_and_the_new_qemu(self):
        with self.migration_without("ash", "nova-compute", "KILL"):
            pass
        until("Nova to give the migration up", lambda: len(self.root.show()["attachments"]) == 1)
        self.check()
        self.server.migrate("birch")
        self.check()

    def test_the_destinations_agent(self):
        with self.migration_without("birch", "tidewater-agent"):
            pass
        self.check()


class Rollouts(Scenario):
    def test_every_host_reboots_while_an_operator_migrates_the_guest(self):
        server, _ = self.boot()
        rollout = tidewater("rollout", "start", "--all", "--max-out", "1")["id"]

        def host_that_is(*states):
            hosts = tidewater("rollout", "show", rollout)["hosts"]
            return next((it["name"] for it in hosts if it["state"] in states), None)

        for _ in HOSTS:
            host = until("a host's turn", lambda: host_that_is("draining", "ready"))
            if server.host() == host:
                server.migrate(next(it for it in HOSTS if it != host))
            until("the host to be empty", lambda: host_that_is("ready"))
            tidewater("rollout", "take", rollout, "--host", host)
            cloud.reboot(host)
            tidewater("rollout", "done", rollout, "--host", host)
        until("the rollout's end", lambda: tidewater("rollout", "show", rollout).get("ended_at"))
        server.check()


class Tempest(unittest.TestCase):
    def test_volumes_attachments_and_live_migration(self):
        subprocess.run([Path(__file__).with_name("tempest.sh")], check=True)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
