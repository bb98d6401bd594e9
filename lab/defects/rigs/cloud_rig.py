"""Plays a script's story on the control host of a cloud that `scripts/test-openstack` starts (5 GiB of memory).

A story is Python source. It sees the names of lab/openstack/tests/cloud.py, and those in HEAD.
CLOUD_ENTER may name a command that runs its arguments on the control host of a cloud that is up already.
"""

import os
import subprocess
import sys

HEAD = '''
import atexit, contextlib, sys, time
sys.path.insert(0, "/shared/lab/tests")
import cloud
from cloud import *

# isort: split
from keystoneauth1 import identity, session
from keystoneauth1.exceptions import HttpError
CONTROL = "control" in sys.argv
CONTROLLERS = "tidewater-controller-1 tidewater-controller-2"
def defect(text):
    print("DEFECT:", text, flush=True)
def within(seconds, probe):
    end = time.monotonic() + seconds
    while not (result := probe()) and time.monotonic() < end:
        time.sleep(0.5)
    return result
def discard(server):
    with contextlib.suppress(HttpError):
        nova("DELETE", f"servers/{server.id}")
def boot(root, host):
    """A running server, which is deleted at the end."""
    server = Server(root, host)
    atexit.register(discard, server)
    until("the boot", lambda: server.report("vda"))
    server.check()
    return server
def settle(server):
    """The server's status once Nova's task has ended."""
    until("the task", lambda: not server.show()["OS-EXT-STS:task_state"])
    return server.show()["status"]
def errors(server):
    """The last line of each failure that Nova has stored for the server."""
    path = f"servers/{server.id}/os-instance-actions"
    actions = [nova("GET", f"{path}/{it['request_id']}")["instanceAction"] for it in nova("GET", path)["instanceActions"]]
    return [(it["action"], event.get("details")) for it in actions for event in it["events"] if event["result"] == "Error"]
def fault(server):
    found = server.show().get("fault", {})
    return (found.get("details") or found.get("message") or "no fault").strip().splitlines()[-1][:500]
def brief(volume):
    disk, shown = volume.disk(), volume.show()
    standby = disk["standby"] and {it: disk["standby"].get(it) for it in ("host", "mode", "can_promote")}
    return {it: disk.get(it) for it in ("owner", "vm", "attached", "holder", "successor", "moving") if disk.get(it)} | {
        "standby": standby, "cinder": (shown["status"], [it["status"] for it in volume.attachments()])}
@contextlib.contextmanager
def killed(host, services):
    on(host, f"systemctl kill --signal KILL {services}")
    try:
        yield
    finally:
        on(host, f"systemctl restart {services}")
        until("the hosts", are_hosts_up)
def stall_migration(server):
    """Begins a migration to birch, and stops the new QEMU during the copy. Returns a shell's word for either host's QEMU."""
    server.start_migration("birch")
    qemu = f"$(cat /run/libvirt/qemu/{server.show()['OS-EXT-SRV-ATTR:instance_name']}.pid)"
    copying = "ss -Htn state established '( sport >= 49152 and sport <= 49215 )' -p | grep -q qemu"
    on("birch", f'timeout 120 sh -c "until {copying}; do :; done" && kill -STOP {qemu}')
    return qemu
def new_tenant():
    """The session of a new project's user, who has only the role `member`."""
    keystone, name = api("5000/v3"), f"tenant-{time.time_ns()}"
    project = keystone("POST", "projects", {"project": {"name": name, "domain_id": "default"}})["project"]["id"]
    user = keystone("POST", "users", {"user": {"name": name, "password": name, "domain_id": "default"}})["user"]["id"]
    keystone("PUT", f"projects/{project}/users/{user}/roles/" + keystone("GET", "roles?name=member")["roles"][0]["id"])
    return session.Session(identity.V3Password("http://control:5000/v3", user_id=user, password=name, project_id=project))
@contextlib.contextmanager
def acting_as(tenant):
    before, cloud.SESSION = cloud.SESSION, tenant
    try:
        yield
    finally:
        cloud.SESSION = before
cloud.prepare()
'''


def play(story, ok="the story has ended well"):
    enter = [os.environ["CLOUD_ENTER"]] if "CLOUD_ENTER" in os.environ else ["scripts/test-openstack", "--run"]
    command = ["timeout", "530", *enter, "/opt/openstack/bin/python", "-uc", HEAD + story, *sys.argv[1:]]
    found = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as played:
        for line in played.stdout:
            found.append(line) if line.startswith("DEFECT:") else print(line, end="", flush=True)
    print("".join(found) or ("the story could not be played\n" if played.returncode else f"ok: {ok}\n"), end="")
    sys.exit(1 if found else 2 if played.returncode else 0)
