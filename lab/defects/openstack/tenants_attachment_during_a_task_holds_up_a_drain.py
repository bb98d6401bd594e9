"""While its server reboots, an ordinary tenant makes a second attachment of its volume in Cinder, and names another host.

The driver takes any task in Nova for a migration, and makes a successor. Draining the server's host must still end (P199).
The control makes the same call after the reboot.
"""

from rigs.cloud_rig import play

play("""
with acting_as(tenant := new_tenant()):
    root = Volume(imageRef=image())
    mapping = {"boot_index": 0, "uuid": root.id, "source_type": "volume", "destination_type": "volume"}
    request = {"name": "guest", "flavorRef": "small", "networks": "none", "block_device_mapping_v2": [mapping]}
    server = Server.__new__(Server)
    server.id = nova("POST", "servers", {"server": request})["server"]["id"]
atexit.register(discard, server)
server.wait()
host = server.host()
with acting_as(tenant):
    server.order("reboot", {"type": "HARD"})
    before = root.disk()["holder"]["run"]
    while root.disk()["holder"]["run"] == before:
        pass
    CONTROL and settle(server)
    with contextlib.suppress(HttpError):
        connector = {"host": next(it for it in HOSTS if it != host)}
        made = cinder("POST", "attachments", {"attachment": {"volume_uuid": root.id, "instance_uuid": server.id, "connector": connector}})
        atexit.register(cinder, "DELETE", f"attachments/{made['attachment']['id']}")
print(settle(server), brief(root))
atexit.register(tidewater, "host", "uncordon", host)
job = tidewater("evacuate", "--host", host)["id"]
if not within(45, lambda: server.host() != host):
    defect(f"Nova has {len(server.migrations())} migrations, and the drain waits: {tidewater('evacuation', 'show', job)['vms_left']}")
    tidewater("evacuation", "cancel", job)
else:
    until("the drain", lambda: tidewater("evacuation", "show", job)["state"] == "completed")
""", "the host was drained")
