"""A tenant asks to retype a volume to a multi-attach type. That fails, but Cinder keeps the volume's multi-attach flag.

The tenant attaches the volume to a server on ash, and then to one on birch. P205 says that multi-attach is refused.
So one of the two attachments must fail, and the server that has the volume must go on writing.
The control leaves out the retype.
"""

from rigs.bare_cloud_rig import play

play("""
volume = Volume()
if not CONTROL:
    volume.act("os-retype", new_type=volume_type({"multiattach": "<is> True"}))
    time.sleep(3)
    volume.wait("available")
first, second = Server(None, "ash"), Server(None, "birch")
def plug(server):
    try:
        nova("POST", f"servers/{server.id}/os-volume_attachments", {"volumeAttachment": {"volumeId": volume.id}})
    except HttpError as refusal:
        return print("refused:", refusal)
    has = lambda it: it["status"] == "in-use" and server.id in [one["server_id"] for one in it["attachments"]]
    return within(20, lambda: has(volume.show()))
def last(server):
    return [it for it in server.order("os-getConsoleOutput", {})["output"].splitlines() if "vdb" in it][-1:]
until("both guests", lambda: first.report("vda") and second.report("vda"))
if plug(first):
    until("the first guest's writes", lambda: first.report("vdb"))
    if plug(second):
        time.sleep(8)
        print("first:", last(first), "second:", last(second), "successor:", volume.disk().get("successor"))
        nova("DELETE", f"servers/{first.id}/os-volume_attachments/{volume.id}")
        detached = within(20, lambda: len(volume.attachments()) == 1)
        print("the first could detach:", detached, volume.show()["status"], "second:", last(second))
        defect("one volume was attached to two running servers, and neither attachment was refused")
""")
