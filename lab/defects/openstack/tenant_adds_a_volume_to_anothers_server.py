"""An ordinary tenant makes an attachment of its own volume in Cinder, and names another tenant's server and another host.

Tidewater must not count the volume as that server's, and draining the server's host must still end (P199).
With `invented`, the tenant names a server that does not exist, on the host that is drained. The control leaves the call out.
"""

from rigs.cloud_rig import play

play("""
import uuid
server, tenant = boot(Volume(imageRef=image()), "ash"), new_tenant()
named, host = (str(uuid.uuid4()), "ash") if "invented" in sys.argv else (server.id, "birch")
with acting_as(tenant):
    volume = Volume()
    with contextlib.suppress(HttpError):
        request = {"volume_uuid": volume.id, "instance_uuid": named, "connector": {"host": host}}
        CONTROL or cinder("POST", "attachments", {"attachment": request})
    for made in volume.attachments():
        atexit.register(cinder, "DELETE", f"attachments/{made['id']}")
label = volume.disk().get("vm")
atexit.register(tidewater, "host", "uncordon", "ash")
job = tidewater("evacuate", "--host", "ash")["id"]
is_drained = within(60, lambda: tidewater("evacuation", "show", job)["state"] == "completed" and server.host() != "ash")
with contextlib.suppress(subprocess.CalledProcessError):
    is_drained or tidewater("evacuation", "cancel", job)
if label or not is_drained:
    defect(f"the tenant's volume belongs to the VM that it named: {label == named}. The host was drained: {is_drained}")
settle(server)
""", "the volume belongs to no VM, and the host was drained")
