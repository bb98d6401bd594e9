"""A server's root volume has a sync standby, and its other volume has none. Its host dies, and Nova's evacuation fails, as it must.

No volume must then have been promoted, because the server's volumes would be on two hosts (P198).
"""

from rigs.cloud_rig import play

play("""
root = Volume(imageRef=image(), volume_type=volume_type({"tidewater:standby": "sync"}))
server = boot(root, "ash")
server.plug(Volume())
server.check()
until("the standby", lambda: root.disk()["standby"]["can_promote"])
path = f"os-services/{service('ash')['id']}"
with killed("ash", "nova-compute tidewater-agent"):
    until("ash to be missed", lambda: not are_hosts_up())
    nova("PUT", path, {"forced_down": True})
    atexit.register(nova, "PUT", path, {"forced_down": False})
    server.act("evacuate", {}, "ERROR")
    if root.disk()["owner"] != "ash":
        defect("the evacuation has failed, but has promoted the root volume")
""", "the evacuation has promoted nothing")
