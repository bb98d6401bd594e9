"""What `scripts/test-openstack` plays. Each test uses only the interfaces of OpenStack's users and operators."""

import contextlib
import itertools
import re
import statistics
import subprocess
import time
import unittest
from pathlib import Path
from unittest import mock

import cloud
from cloud import (
    HOSTS,
    Server,
    Volume,
    are_hosts_up,
    cinder,
    glance,
    image,
    nova,
    on,
    tidewater,
    until,
    volume_type,
)
from interruptions import Interruptions  # noqa: F401

CONTROLLERS = "tidewater-controller-1 tidewater-controller-2"


def setUpModule():
    cloud.prepare()


def moves():
    return tidewater("move", "list")


def reopen(host):
    tidewater("host", "uncordon", host)
    until(f"Nova to enable {host}", lambda: cloud.service(host)["status"] == "enabled")


class Scenario(unittest.TestCase):
    def setUp(self):
        # An evacuation or a failover would also concern the volumes that earlier tests have left.
        for volume in cinder("GET", "volumes?status=available")["volumes"]:
            cinder("DELETE", f"volumes/{volume['id']}?cascade=true")
        until("the deletions", lambda: not cinder("GET", "volumes?status=deleting")["volumes"])

    def boot(self, host="ash", flavor="small", group=None, **fields):
        server = Server(Volume(imageRef=image(), **fields), host, flavor, group)
        self.addCleanup(server.delete)
        server.check()
        return server, server.volumes["vda"]

    def drain(self, host):
        self.addCleanup(reopen, host)
        return tidewater("evacuate", "--host", host)["id"]

    def finish(self, evacuation):
        until("the evacuation's end", lambda: tidewater("evacuation", "show", evacuation)["state"] == "completed")


class Short(Scenario):
    def test_a_guest_with_two_volumes_is_migrated_by_nova_and_by_an_evacuation(self):
        server, _ = self.boot()
        server.plug(Volume(volume_type=volume_type({"tidewater:standby": "sync"})))
        server.check()
        server.migrate("birch")
        server.check()
        self.finish(self.drain("birch"))
        self.assertNotEqual(server.host(), "birch")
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

    def test_what_qemu_cannot_do_with_a_volume_is_refused(self):
        from nova import exception, objects

        objects.register_all()
        from tidewater_openstack.compute import CONF, Driver

        with self.assertRaisesRegex(NotImplementedError, "cannot copy"):
            Driver.swap_volume(None, None, {"driver_volume_type": "rbd"}, {"driver_volume_type": "tidewater"})
        CONF.set_override("live_migration_permit_post_copy", True, "libvirt")
        self.assertRaisesRegex(exception.InvalidConfiguration, "post-copy", Driver, None)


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
        # Nova saves and restores a paused guest in order to copy its root disk.
        server.act("pause", status="PAUSED")
        copy = server.order("createImage", {"name": "root"})["image_id"]
        server.wait("PAUSED")
        self.assertEqual(glance("GET", f"images/{copy}")["status"], "active")
        server.act("unpause")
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

    def test_a_read_only_volume_is_not_attached(self):
        (server, _), volume = self.boot(), Volume()
        volume.act("os-update_readonly_flag", readonly=True)
        nova("POST", f"servers/{server.id}/os-volume_attachments", {"volumeAttachment": {"volumeId": volume.id}})
        until("the refusal", lambda: not volume.attachments())
        self.assertFalse(volume.disk().get("attached") or volume.disk().get("vm"))
        server.check()

    def test_a_tenant_is_not_held_up_by_a_move(self):
        (server, _), volume = self.boot(), Volume()
        server.plug(volume)
        server.check()
        self.addCleanup(reopen, "ash")
        self.addCleanup(tidewater, "evacuation", "cancel", tidewater("evacuate", "--host", "ash", "--hold")["id"])

        def await_move():
            until("a move", lambda: any(it["disk"] == volume.id and it["state"] == "ready" for it in moves()))

        await_move()
        volume.act("os-extend", new_size=2)
        until("the guest to see the size", lambda: server.report("vdb").sectors == 4 << 20)
        volume.wait("in-use")
        await_move()
        nova("DELETE", f"servers/{server.id}/os-volume_attachments/{volume.id}")
        volume.wait("available")
        self.assertIsNone(volume.disk().get("vm"))

    def test_what_is_not_supported_is_refused(self):
        Volume("error", volume_type=volume_type({"multiattach": "<is> True"}))
        Volume("error", volume_type=volume_type({"tidewater:standby": "yes"}))
        Volume("error", volume_type=volume_type(qos={"read_iops_sec": "5"}))
        encrypted = volume_type()
        (kind,) = (it["id"] for it in cinder("GET", "types")["volume_types"] if it["name"] == encrypted)
        cipher = {"provider": "luks", "cipher": "aes-xts-plain64", "key_size": 256, "control_location": "front-end"}
        cinder("POST", f"types/{kind}/encryption", {"encryption": cipher})
        Volume("error", volume_type=encrypted)
        path = "snapshots/" + cinder("POST", "snapshots", {"snapshot": {"volume_id": Volume().id}})["snapshot"]["id"]
        until("the refusal", lambda: cinder("GET", path)["snapshot"]["status"] == "error")
        cinder("DELETE", path)
        until("the deletion", lambda: not cinder("GET", "snapshots")["snapshots"])


@contextlib.contextmanager
def killed(host, *services):
    names = " ".join(services)
    on(host, f"systemctl kill --signal KILL {names}")
    try:
        yield
    finally:
        on(host, f"systemctl restart {names}")
        until("Tidewater's hosts", are_hosts_up)


def signal(host, services, name):
    on(host, f"systemctl kill --signal {name} {services}")


class Evacuations(Scenario):
    """The old guest runs on in each case, so only the fence keeps it out."""

    def evacuate(self, *services, fails_over=False):
        server, root = self.boot(volume_type=volume_type({"tidewater:standby": "sync"}))
        until("the standby", lambda: root.disk()["standby"]["can_promote"])
        service = "os-services/" + nova("GET", "os-services?host=ash")["services"][0]["id"]
        with killed("ash", *services):
            if fails_over:
                until("ash to be missed", lambda: not are_hosts_up())
                tidewater("failover", "--host", "ash")
                until("the promotion", lambda: root.disk()["owner"] != "ash")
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

    def test_after_a_failover(self):
        self.evacuate("nova-compute", "tidewater-agent", fails_over=True)

    def test_from_a_host_that_still_serves(self):
        self.evacuate("nova-compute")

    def test_one_that_fails_leaves_a_server_that_boots_once_its_host_is_back(self):
        server, root = self.boot(volume_type=volume_type({"tidewater:standby": "sync"}))
        server.plug(Volume())
        server.check()
        until("the standby", lambda: root.disk()["standby"]["can_promote"])
        service = f"os-services/{cloud.service('ash')['id']}"
        with killed("ash", "nova-compute", "tidewater-agent"):
            until("ash to be missed", lambda: not are_hosts_up())
            nova("PUT", service, {"forced_down": True})
            server.act("evacuate", {}, "ERROR")
        nova("PUT", service, {"forced_down": False})
        heartbeat = cloud.service("ash")["updated_at"]
        until("nova-compute", lambda: cloud.service("ash")["updated_at"] != heartbeat)
        server.act("reboot", {"type": "HARD"})
        server.check(rebooted=True)
        server.migrate("birch")
        server.check()


class Interrupted(Scenario):
    def begin_copy(self):
        """Starts a migration whose copy stands still, because the new QEMU is stopped. Returns that process."""
        self.server.start_migration("birch")
        qemu = f"$(cat /run/libvirt/qemu/{self.server.show()['OS-EXT-SRV-ATTR:instance_name']}.pid)"
        copying = "ss -Htn state established '( sport >= 49152 and sport <= 49215 )' -p | grep -q qemu"
        on("birch", f'timeout {cloud.TIMEOUT_SECONDS} sh -c "until {copying}; do :; done" && kill -STOP {qemu}')
        return qemu

    def hosts_with_qemu(self):
        return [host for host in ("ash", "birch") if self.server.id in on(host, "virsh list --uuid")]

    def check(self):
        self.server.wait()
        until("Nova to name the guest's host", lambda: self.hosts_with_qemu() == [self.server.host()])
        self.server.check()
        self.server.wait()
        self.assertEqual(self.hosts_with_qemu(), [self.server.host()])


class Arrivals(Interrupted):
    def assert_cedar_awaits_server(self):
        command = ["timeout", str(cloud.TIMEOUT_SECONDS), "tidewater", "host", "wait", "cedar", "--safe", *cloud.ACCESS]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as waiting:
            is_awaited = any(self.server.id in reason for reason in waiting.stderr)
            waiting.terminate()
        self.assertTrue(is_awaited)

    def test_a_host_must_stay_on_while_a_server_is_on_its_way_to_it(self):
        self.server = Server(None)
        self.addCleanup(self.server.delete)
        qemu = self.begin_copy()
        self.addCleanup(self.server.wait)
        self.addCleanup(on, "birch", f"kill -CONT {qemu}")
        for host in "birch", "cedar":
            self.addCleanup(reopen, host)
            tidewater("host", "cordon", host)
        # The report that frees cedar has birch as disabled too.
        tidewater("host", "wait", "cedar", "--safe")
        (birch,) = (it for it in tidewater("host", "list") if it["name"] == "birch")
        self.assertFalse(birch["safe_to_power_off"])

    def test_a_host_must_stay_on_while_the_scheduler_may_have_chosen_it(self):
        self.server = Server(None)
        self.addCleanup(self.server.delete)
        self.addCleanup(self.server.wait)
        self.addCleanup(reopen, "cedar")
        signal("control", "nova-scheduler", "STOP")
        try:
            self.server.start_migration("birch")
            tidewater("host", "cordon", "cedar")
            until("Nova to disable cedar", lambda: cloud.service("cedar")["status"] == "disabled")
            self.assert_cedar_awaits_server()
        finally:
            signal("control", "nova-scheduler", "CONT")
        tidewater("host", "wait", "cedar", "--safe")

    def test_a_host_must_stay_on_while_a_failed_build_could_be_sent_on_to_it(self):
        self.addCleanup(reopen, "cedar")
        signal("ash", "nova-compute", "STOP")
        try:
            self.server = Server(None, is_awaited=False)
            self.addCleanup(self.server.delete)
            self.addCleanup(self.server.wait)
            until("the scheduler's claim", lambda: self.server.show()["OS-EXT-SRV-ATTR:instance_name"])
            tidewater("host", "cordon", "cedar")
            until("Nova to disable cedar", lambda: cloud.service("cedar")["status"] == "disabled")
            self.assert_cedar_awaits_server()
        finally:
            signal("ash", "nova-compute", "CONT")
        tidewater("host", "wait", "cedar", "--safe")


class Kills(Interrupted):
    """Each kills one service while the memory is on its way, and keeps it down until the guest has arrived."""

    @contextlib.contextmanager
    def migration_without(self, host, service, signal_for_new_qemu="CONT"):
        self.server, self.root = self.boot()
        qemu = self.begin_copy()
        with killed(host, service):
            on("birch", f"kill -{signal_for_new_qemu} {qemu}")
            until("libvirt's migration", lambda: len(self.hosts_with_qemu()) == 1)
            yield

    def test_either_controller_for_good(self):
        self.server, self.root = self.boot()
        for controller, host in zip(CONTROLLERS.split(), ("birch", "ash")):
            with killed("control", controller):
                self.server.migrate(host)
                self.check()

    def test_the_controller(self):
        with self.migration_without("control", CONTROLLERS):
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

    def test_cinders_api_until_nova_has_given_up(self):
        with self.migration_without("control", "cinder-api"):
            self.server.wait()
        self.check()
        self.server.migrate("cedar")
        self.server.check()

    def test_cinders_api_and_the_new_qemu(self):
        with self.migration_without("control", "cinder-api", "KILL"):
            log = Path("/var/log/sandbox/ash-nova-compute.log")
            until("the rollback to fail", lambda: f"rollback BDM for volume {self.root.id}" in log.read_text())
        self.check()
        self.server.migrate("cedar")
        self.server.check()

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

    def test_the_whole_source(self):
        self.server, self.root = self.boot()
        qemu = self.begin_copy()
        on("ash", "systemd-run -q --on-active=1s --timer-property=AccuracySec=1ms systemctl reboot --force --force")
        until("Nova to notice", lambda: self.server.migrations()[0]["status"] != "running")
        on("birch", f"kill -CONT {qemu} || true")
        until("the rollback", lambda: self.server.migrations()[0]["status"] == "failed")
        self.assertEqual(self.root.disk()["attached"], ["ash"])
        self.server.act("reboot", {"type": "HARD"})
        self.server.check(rebooted=True)
        self.finish(self.drain("ash"))
        self.server.check()

    def test_the_destinations_agent(self):
        with self.migration_without("birch", "tidewater-agent"):
            pass
        self.check()


class KillAtOneStep:
    """Each kills and restarts one service while a migration stands still at a subclass's step."""

    def play(self, host, services):
        self.server, self.root = self.boot()
        stopped = self.reach_step()
        signal(host, services, "KILL")
        if stopped != (host, services):
            signal(*stopped, "CONT")
        on(host, f"systemctl restart {services}")
        until("Tidewater's hosts", are_hosts_up)
        self.check()
        # This fails if anything has been left behind.
        self.server.migrate("birch" if self.server.host() == "ash" else "ash")
        self.check()

    def test_the_sources_nova(self):
        self.play("ash", "nova-compute")

    def test_the_destinations_nova(self):
        self.play("birch", "nova-compute")

    def test_cinder_volume(self):
        self.play("control", "cinder-volume")

    def test_the_sources_agent(self):
        self.play("ash", "tidewater-agent")

    def test_the_destinations_agent(self):
        self.play("birch", "tidewater-agent")

    def test_the_controllers(self):
        self.play("control", CONTROLLERS)


class KillsWhileAttaching(KillAtOneStep, Interrupted):
    def reach_step(self):
        """Tidewater has made the successor, and Cinder and both of Nova's hosts wait for its socket."""
        signal("control", "cinder-volume", "STOP")
        self.server.start_migration("birch")
        until("the request to Cinder", lambda: len(self.root.attachments()) == 2)
        signal("birch", "tidewater-agent", "STOP")
        signal("control", "cinder-volume", "CONT")
        until("the successor", lambda: self.root.disk().get("successor"))
        return "birch", "tidewater-agent"


class KillsWhileHandingOver(KillAtOneStep, Interrupted):
    def reach_step(self):
        """The guest has arrived, and the source waits for a controller."""
        qemu = self.begin_copy()
        signal("control", CONTROLLERS, "STOP")
        on("birch", f"kill -CONT {qemu}")
        until("libvirt's migration", lambda: len(self.hosts_with_qemu()) == 1)
        return "control", CONTROLLERS


class KillsWhileDetaching(KillAtOneStep, Interrupted):
    def reach_step(self):
        """The guest has its volume, and the source waits for Cinder."""
        qemu = self.begin_copy()
        signal("control", "cinder-volume", "STOP")
        on("birch", f"kill -CONT {qemu}")
        until("the handover", lambda: self.root.disk()["holder"]["host"] == "birch")
        # Nothing shows when the request has been sent. Nova notices the migration's end within half a second.
        time.sleep(3)
        return "control", "cinder-volume"


class Waits(Scenario):
    def test_how_long_a_guest_waits_after_a_migration(self):
        """Prints the longest round of a read and a flushed write after each arrival, by the guest's clock."""
        for name, root in ("a volume", Volume(imageRef=image(), size=3)), ("a local disk", None):
            server = Server(root, flavor="restless")
            until("the boot", lambda server=server: server.report("vda"))
            rounds = [self.migrate(server, host) for host in ("birch", "cedar", "ash") * 3]
            server.delete()
            usual = statistics.median(itertools.chain(*rounds))
            print(f"\nOn {name}, a round usually takes {usual} ms. The longest: {sorted(map(max, rounds))}")

    def migrate(self, server, host):
        """Returns how many milliseconds each of the rounds around the switch has taken."""
        source, console = server.host(), f"/srv/instances/{server.id}/console.log"
        # The link outlasts the old host's folder.
        on(source, f"ln -f {console} /srv/console")
        server.migrate(host)
        server.check()
        before, after = on(source, "tail -n 10 /srv/console"), on(host, f"head -n 10 {console}")
        starts = map(float, re.findall(r" \. (\d+\.\d\d)", before + after))
        return [round(1000 * (end - start)) for start, end in itertools.pairwise(starts)]


class Draining(Scenario):
    """No test here asks Nova for a migration."""

    def moves(self, server):
        """The ids and the details of all moves of the server's volumes."""
        names = [it.id for it in server.volumes.values()]
        return {it["id"]: it for it in moves() if it["disk"] in names}

    def check_sent_once(self, server, earlier):
        """Each volume has gone only where the server has, and no block of it has been sent twice on one trip."""
        trips = [it["dest_compute"] for it in server.migrations() if it["dest_node"]]
        moves = [it for key, it in self.moves(server).items() if key not in earlier]
        expected = [(it, "completed") for it in trips] * len(server.volumes)
        self.assertCountEqual([(it["to"], it["state"]) for it in moves], expected)
        for move in moves:
            self.assertLess(move["bytes_sent"], tidewater("disk", "show", move["disk"])["allocated_bytes"] + (2 << 20))

    def test_an_evacuation_and_its_return(self):
        group = cloud.server_group("anti-affinity")
        (running, _), (stopped, _), _ = self.boot(group=group), self.boot(), self.boot("birch", group=group)
        running.plug(Volume())
        running.check()
        stopped.act("os-stop", status="SHUTOFF")
        earlier = self.moves(running) | self.moves(stopped)
        evacuation = self.drain("ash")
        self.finish(evacuation)
        tidewater("host", "wait", "ash", "--safe")
        self.assertEqual((cloud.service("ash")["status"], running.host()), ("disabled", "cedar"))
        self.assertNotEqual(stopped.host(), "ash")
        stopped.wait("SHUTOFF")
        running.check()
        for server in running, stopped:
            self.check_sent_once(server, earlier)
        stopped.act("os-start")
        stopped.check(rebooted=True)
        self.finish(tidewater("evacuation", "return", evacuation)["id"])
        for server in running, stopped:
            self.assertEqual(server.host(), "ash")
            server.check()

    def test_a_host_that_an_operator_has_disabled_is_left_alone(self):
        server, _ = self.boot()
        path = f"os-services/{cloud.service('birch')['id']}"
        nova("PUT", path, {"status": "disabled", "disabled_reason": "a fan is broken"})
        self.addCleanup(nova, "PUT", path, {"status": "enabled"})
        self.finish(self.drain("ash"))
        self.assertEqual((server.host(), cloud.service("birch")["status"]), ("cedar", "disabled"))
        server.check()

    def test_a_rule_that_only_the_scheduler_knows(self):
        root = Volume(imageRef=image())
        root.act("os-set_image_metadata", metadata={"trait:CUSTOM_RARE": "required"})
        cloud.give_trait("ash", "CUSTOM_RARE")
        server = Server(root)
        self.addCleanup(server.delete)
        server.check()
        # The preparation shows which host Tidewater will try first.
        evacuation = tidewater("evacuate", "--host", "ash", "--prepare", "--wait")["id"]
        self.addCleanup(reopen, "ash")
        (first,) = (it["to"] for it in self.moves(server).values() if it["from"] == "ash")
        (second,) = {"birch", "cedar"} - {first}
        cloud.give_trait(second, "CUSTOM_RARE")
        tidewater("evacuation", "start", evacuation)
        self.finish(evacuation)
        self.assertEqual(server.host(), second)
        self.assertEqual([it["status"] for it in server.migrations()][1:], ["error"])
        server.check()

    def test_the_bridge_and_the_controllers_die_during_a_migration(self):
        server, _ = self.boot()
        earlier = self.moves(server)
        evacuation = self.drain("ash")
        until("the migration", server.migrations)
        with killed("control", "tidewater-bridge", CONTROLLERS):
            pass
        self.finish(evacuation)
        server.check()
        self.check_sent_once(server, earlier)

    def test_the_sources_nova_dies_before_the_copy_of_the_memory(self):
        server, root = self.boot()
        earlier = self.moves(server)
        signal("control", "cinder-volume", "STOP")
        evacuation = self.drain("ash")
        until("the request to Cinder", lambda: len(root.attachments()) == 2)
        with killed("ash", "nova-compute"):
            signal("control", "cinder-volume", "CONT")
        self.finish(evacuation)
        server.check()
        self.assertEqual(len(self.moves(server)), len(earlier) + 1)

    def test_one_rollout_reboots_every_host(self):
        group, protected = cloud.server_group("anti-affinity"), volume_type({"tidewater:standby": "sync"})
        booted = self.boot(group=group), self.boot("birch", group=group), self.boot("cedar", volume_type=protected)
        servers = [server for server, _ in booted]
        boots, earlier = set(map(cloud.boot_id, HOSTS)), [self.moves(it) for it in servers[:2]]
        reboot = 'ssh "$TIDEWATER_HOST" systemd-run -q --on-active=1s --timer-property=AccuracySec=1ms systemctl reboot'
        rollout = tidewater("rollout", "start", "--all", "--max-out", "1", "--soak", "0", "--expect-reboot", "--exec", reboot)
        self.assertEqual([it["state"] for it in rollout["hosts"]], ["done"] * len(HOSTS))
        self.assertFalse(boots & set(map(cloud.boot_id, HOSTS)))
        until("Nova to enable every host", lambda: all(cloud.service(it)["status"] == "enabled" for it in HOSTS))
        for server in servers:
            server.check()
            # A request that the scheduler has refused has no node, and has not touched the guest.
            self.assertEqual({it["status"] for it in server.migrations() if it["dest_node"]}, {"completed"})
        self.assertNotEqual(servers[0].host(), servers[1].host())
        for server, moves in zip(servers, earlier):
            self.check_sent_once(server, moves)


class Tempest(unittest.TestCase):
    def test_volumes_attachments_and_live_migration(self):
        subprocess.run([Path(__file__).with_name("tempest.sh")], check=True)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
