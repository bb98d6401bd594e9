"""While its server is being built, an ordinary tenant attaches another volume to it in Cinder alone, and later deletes the server.

Only Nova may attach a volume, and draining the host that the tenant has named must still end (P199).
The control makes the same call once the server has been built.
"""

from rigs.cloud_rig import play

play("""
with acting_as(new_tenant()):
    volume = Volume()
    request = {"name": "guest", "flavorRef": "small", "networks": "none", "imageRef": image()}
    path = "servers/" + nova("POST", "servers", {"server": request})["server"]["id"]
    is_built = lambda: nova("GET", path)["server"]["status"] != "BUILD"
    CONTROL and until("the server", is_built)
    with contextlib.suppress(HttpError):
        cinder("POST", "attachments", {"attachment": {"volume_uuid": volume.id, "instance_uuid": path[8:], "connector": {"host": "cedar"}}})
    for made in volume.attachments():
        atexit.register(cinder, "DELETE", f"attachments/{made['id']}")
    until("the server", is_built)
    nova("DELETE", path)
    until("the deletion", lambda: not nova("GET", "servers")["servers"])
atexit.register(tidewater, "host", "uncordon", "cedar")
job = tidewater("evacuate", "--host", "cedar")["id"]
if not within(40, lambda: tidewater("evacuation", "show", job)["state"] == "completed"):
    defect(f"the volume is attached to {volume.disk().get('attached')}, and the drain waits: {tidewater('evacuation', 'show', job)['vms_left']}")
    with contextlib.suppress(subprocess.CalledProcessError):
        tidewater("evacuation", "cancel", job)
""", "the attachment was refused, and the host was drained")
