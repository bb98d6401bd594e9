"""A tenant detaches a plain volume from a shelved server, whose only other volume has a sync standby, and unshelves it.

The server's host then dies. All of the server's volumes have a current sync standby, so `failover` must promote
them (P46, P48). Instead Tidewater still counts the detached volume as the VM's, and refuses.
The control detaches the volume before the shelving.
"""

from rigs.cloud_rig import play

play("""
root, data = Volume(imageRef=image(), volume_type=volume_type({"tidewater:standby": "sync"})), Volume()
server = boot(root, "ash")
server.plug(data)
del server.volumes["vdb"]
def detach():
    nova("DELETE", f"servers/{server.id}/os-volume_attachments/{data.id}")
    data.wait("available")
if CONTROL:
    until("the guest", lambda: server.report("vdb"))
    detach()
server.order("shelve")
until("the shelving", lambda: settle(server) == "SHELVED_OFFLOADED")
if not CONTROL:
    detach()
server.act("unshelve", {"host": "ash"})
server.check(rebooted=True)
until("the standby", lambda: root.disk()["standby"]["can_promote"])
within(15, lambda: not data.disk().get("vm"))
with killed("ash", "tidewater-agent"):
    until("ash to be missed", lambda: not are_hosts_up())
    access = ["--tls", "/shared/tls/operator-control", "--controller", "control:7400,control:7410"]
    said = subprocess.run(["tidewater", "failover", "--host", "ash", *access], capture_output=True, text=True).stdout
    if not within(5, lambda: root.disk()["owner"] != "ash"):
        why = [it for it in said.splitlines() if it.startswith(f"Refused {root.id}")]
        defect(f"the root volume was not failed over. The other volume is {data.show()['status']} in Cinder, and has "
               f"the server's label: {data.disk().get('vm') == server.id}. {why}")
""", "the root volume was failed over")
