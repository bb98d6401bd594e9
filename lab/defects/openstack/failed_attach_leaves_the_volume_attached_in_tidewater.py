"""A tenant attaches two volumes just as the agent that stores them dies. Both attaches fail, and the agent is restarted.

Cinder shows both as available. So Tidewater must have them unattached, one of them must be deletable, and the
server's root volume must still follow it through a migration (P195). The control lets the agent live, and detaches.
"""

from rigs.cloud_rig import play

play("""
kept, doomed = Volume(), Volume()
owner = kept.disk()["owner"]
if doomed.disk()["owner"] != owner:
    tidewater("move", "start", doomed.id, "--to", owner, "--wait")
here, there = (it for it in HOSTS if it != owner)
root = Volume(imageRef=image())
server, other = boot(root, here), boot(None, here)
pairs = (server, kept), (other, doomed)
with contextlib.nullcontext() if CONTROL else killed(owner, "tidewater-agent"):
    for it, volume in pairs:
        nova("POST", f"servers/{it.id}/os-volume_attachments", {"volumeAttachment": {"volumeId": volume.id}})
    until("the attaches", lambda: all(it.show()["status"] in ("available", "in-use") for it in (kept, doomed)))
time.sleep(3)
for it, volume in pairs:
    if volume.show()["status"] == "in-use":
        nova("DELETE", f"servers/{it.id}/os-volume_attachments/{volume.id}")
    volume.wait("available")
other.delete()
wrong = []
if not within(20, lambda: not kept.disk()["attached"] and not doomed.disk()["attached"]):
    wrong.append(f"Cinder has no attachment, but Tidewater has one on {kept.disk()['attached']}")
cinder("DELETE", f"volumes/{doomed.id}")
listed = lambda: [it["status"] for it in cinder("GET", "volumes/detail")["volumes"] if it["id"] == doomed.id]
until("the deletion", lambda: listed() != ["deleting"])
if listed():
    wrong.append(f"a deletion ends in {listed()[0]}")
server.migrate(there)
if not within(20, lambda: root.disk()["owner"] == there):
    wrong.append(f"the server has migrated to {there}, but its root volume stays on {root.disk()['owner']}")
    atexit.register(tidewater, "host", "uncordon", there)
    job = tidewater("evacuate", "--host", there)["id"]
    if not within(25, lambda: server.host() != there):
        wrong.append(f"an evacuation of {there} is {tidewater('evacuation', 'show', job)['state']}, with the server still there")
if wrong:
    defect("; ".join(wrong))
""", "Cinder and Tidewater agree, the volume was deleted, and the root volume follows its server")
