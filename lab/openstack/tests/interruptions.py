"""Fails each change that each operation of Cinder's driver asks of Tidewater, and checks that both sides then agree.

cinder-volume reaches the controllers through a relay. That refuses one request, or carries it out and then either
withholds its outcome or kills the service.
"""

import contextlib
import http.client
import http.server
import itertools
import ssl
import threading
import unittest

import cloud
from cloud import (
    Server,
    Volume,
    cinder,
    image,
    nova,
    pools,
    run,
    tidewater,
    until,
    volume_type,
)

RELAY_PORT = 7420
DIRECT = "control:7400,control:7410"
FAULTS = ("refused", "unknown", "killed")
SETTLED = ("available", "in-use")


def tls(protocol, holder):
    context, directory = ssl.SSLContext(protocol), f"/shared/tls/{holder}-control"
    context.check_hostname = False
    context.load_verify_locations(f"{directory}/ca-cert.pem")
    context.load_cert_chain(f"{directory}/client-cert.pem", f"{directory}/client-key.pem")
    return context


class Relay(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    # What is to become of each of the next changes.
    plan = iter(())
    has_struck = False

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = None if self.command == "GET" else next(Relay.plan, None)
        status, answer = 409, b"{}"
        if fault != "refused":
            controller = http.client.HTTPSConnection("control:7400", context=tls(ssl.PROTOCOL_TLS_CLIENT, "cinder"))
            controller.request(self.command, self.path, body or None, dict(self.headers))
            response = controller.getresponse()
            status, answer = 503 if fault else response.status, response.read()
            controller.close()
        if fault == "killed":
            run("systemctl", "kill", "--signal", "KILL", "cinder-volume")
            restart_cinder()
        Relay.has_struck |= bool(fault)
        with contextlib.suppress(OSError):
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(answer)))
            if fault:
                self.send_header("Tidewater-No-Retry", "1")
            self.end_headers()
            self.wfile.write(answer)

    do_GET = do_PUT = do_POST = do_DELETE = relay


def restart_cinder():
    run("systemctl", "restart", "cinder-volume")
    before = pools()[0]["capabilities"]["timestamp"]
    until("cinder-volume", lambda: pools()[0]["capabilities"]["timestamp"] != before)


def point_cinder_at(controllers):
    run("sed", "-i", f"s/^tidewater_controllers.*/tidewater_controllers = {controllers}/", "/etc/cinder/cinder.conf")
    restart_cinder()


def listed(volume):
    return [it["status"] for it in cinder("GET", "volumes/detail")["volumes"] if it["id"] == volume.id]


def begin_creation(**fields):
    volume = Volume.__new__(Volume)
    volume.id = cinder("POST", "volumes", {"volume": {"size": 1, **fields}})["volume"]["id"]
    return volume


class Interruptions(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cloud.prepare()
        relay = http.server.ThreadingHTTPServer(("127.0.0.1", RELAY_PORT), Relay)
        relay.socket = tls(ssl.PROTOCOL_TLS_SERVER, "controller").wrap_socket(relay.socket, server_side=True)
        relay.handle_error = lambda *_: None
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        for cleanup in relay.server_close, relay.shutdown, lambda: point_cinder_at(DIRECT):
            cls.addClassCleanup(cleanup)
        point_cinder_at(f"127.0.0.1:{RELAY_PORT}")
        cls.plain, cls.protected = volume_type(), volume_type({"tidewater:standby": "sync"}, {"total_iops_sec": "500"})

    def fail_each_call(self, prepare, operate):
        """`operate` begins the operation on what `prepare` has made. It returns the volume if that is a new one."""
        for calls_before in itertools.count():
            for fault in FAULTS:
                made = prepare()
                Relay.plan, Relay.has_struck = iter([None] * calls_before + [fault]), False
                result = operate(made)
                volume = result if isinstance(result, Volume) else made
                self.await_end(volume, fault)
                Relay.plan = iter(())
                with self.subTest(call=calls_before + 1, fault=fault):
                    self.check(volume)
                if not Relay.has_struck:
                    return self.assertGreater(calls_before, 0)

    def await_end(self, volume, fault):
        def has_ended():
            # Cinder itself leaves these states for an administrator if its service dies.
            abandoned = ("downloading", "extending", "retyping") if fault == "killed" and Relay.has_struck else ()
            return all(it.startswith((*SETTLED, *abandoned, "error")) for it in listed(volume))

        until("the operation's end", has_ended)
        if any(it not in SETTLED for it in listed(volume)):
            volume.act("os-reset_status", status="error")

    def check(self, volume):
        def has_disk():
            return any(it["name"] == volume.id for it in tidewater("disk", "list"))

        def agree():
            shown, disk = volume.show(), volume.disk()
            wanted = ("sync", 500) if shown["volume_type"] == self.protected else (None, None)
            present = (disk["standby"] or {}).get("mode"), disk["limits"]["iops"]
            return present == wanted and not disk["attached"] and not disk.get("vm")

        # Nova keeps a volume whose detach has failed, and a tenant then asks again.
        for attachment in volume.show()["attachments"] if listed(volume) else []:
            nova("DELETE", f"servers/{attachment['server_id']}/os-volume_attachments/{volume.id}")
            volume.wait("available")
        if listed(volume):
            until("both sides to agree", lambda: not has_disk() or agree())
            cinder("DELETE", f"volumes/{volume.id}")
        until("the deletion", lambda: listed(volume) != ["deleting"])
        self.assertEqual((listed(volume), has_disk()), ([], False))

    def server(self):
        server = Server(None)
        self.addCleanup(server.delete)
        until("the boot", lambda: server.report("vda"))
        return server

    def test_creating_from_an_image(self):
        self.fail_each_call(image, lambda it: begin_creation(imageRef=it, volume_type=self.protected))

    def test_cloning(self):
        template = Volume(volume_type=self.protected)
        self.fail_each_call(lambda: template, lambda it: begin_creation(source_volid=it.id))
        self.check(template)

    def test_growing(self):
        self.fail_each_call(Volume, lambda it: it.act("os-extend", new_size=2))

    def test_protecting(self):
        self.fail_each_call(Volume, lambda it: it.act("os-retype", new_type=self.protected))

    def test_unprotecting(self):
        self.fail_each_call(self.protected_volume, lambda it: it.act("os-retype", new_type=self.plain))

    def test_reimaging(self):
        self.fail_each_call(self.protected_volume, lambda it: it.act("os-reimage", image_id=image()))

    def test_deleting(self):
        self.fail_each_call(self.protected_volume, lambda it: cinder("DELETE", f"volumes/{it.id}"))

    def test_attaching(self):
        path = f"servers/{self.server().id}/os-volume_attachments"
        self.fail_each_call(Volume, lambda it: nova("POST", path, {"volumeAttachment": {"volumeId": it.id}}))

    def test_detaching(self):
        server = self.server()

        def plugged():
            server.plug(volume := Volume())
            return volume

        def detach(volume):
            nova("DELETE", f"servers/{server.id}/os-volume_attachments/{volume.id}")

        self.fail_each_call(plugged, detach)

    def protected_volume(self):
        return Volume(volume_type=self.protected)
