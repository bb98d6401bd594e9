"""An ordinary tenant calls Cinder's `os-initialize_connection` for its own volume, and names another compute host.

The driver takes that for a live migration. Neither Nova nor Cinder has a record of it, and the server is ACTIVE,
so draining its host must still end (P199). Refusing the call would be right too. The control leaves the call out.
"""

from rigs.cloud_rig import play

play("""
tenant = new_tenant()
with acting_as(tenant):
    root = Volume(imageRef=image())
    mapping = {"boot_index": 0, "uuid": root.id, "source_type": "volume", "destination_type": "volume"}
    request = {"name": "guest", "flavorRef": "small", "networks": "none", "block_device_mapping_v2": [mapping]}
    server = Server.__new__(Server)
    server.id, server.volumes, server.reports = nova("POST", "servers", {"server": request})["server"]["id"], {"vda": root}, {}
atexit.register(discard, server)
server.wait()
here = server.host()
until("the boot", lambda: server.report("vda") and root.disk()["owner"] == here)
if not CONTROL:
    with acting_as(tenant), contextlib.suppress(HttpError):
        root.act("os-initialize_connection", connector={"host": next(it for it in HOSTS if it != here)})
atexit.register(tidewater, "host", "uncordon", here)
job = tidewater("evacuate", "--host", here)["id"]
if not within(60, lambda: server.host() != here):
    why = set(re.findall("[^']*Nova[^']*", str(tidewater("evacuation", "show", job))))
    defect(f"after 60 s the server is still {server.show()['status']} on {here}, with {len(server.migrations())} "
           f"migrations in Nova and {len(root.show()['attachments'])} attachment in Cinder. The evacuation says {why}")
    tidewater("evacuation", "cancel", job)
else:
    settle(server)
    with contextlib.suppress(subprocess.CalledProcessError):
        tidewater("evacuation", "cancel", job)
""", "the server was drained")
