"""A volume keeps a server's label after its attach has been refused, and that blocks the server's failover (P48, P195).

The tenant attaches the volume while the server's agent is down. The driver sets the label first, Tidewater refuses the attachment, and
Cinder has the volume as available. Nothing clears the label, so the volume follows the server. When that host dies, the root volume's
sync standby is not promoted. The control tries no attach.
"""

from rigs.cloud_rig import play

play("""
root = Volume(imageRef=image(), volume_type=volume_type({"tidewater:standby": "sync"}))
volume = Volume()
host, other = [it for it in HOSTS if it != volume.disk()["owner"]]
server = boot(root, host)
on(host, "systemctl stop tidewater-agent")
try:
    until("the host to be down", lambda: not are_hosts_up())
    if not CONTROL:
        nova("POST", f"servers/{server.id}/os-volume_attachments", {"volumeAttachment": {"volumeId": volume.id}})
        time.sleep(3)
        volume.wait("available")
finally:
    on(host, "systemctl start tidewater-agent")
until("the hosts", are_hosts_up)
server.check()
server.migrate(other)
server.check()
until("the standby", lambda: root.disk()["standby"]["can_promote"])
print(brief(volume))
on(other, "systemctl stop tidewater-agent")
try:
    until("the host to be down", lambda: not are_hosts_up())
    tidewater("failover", "--host", other, "--wait")
except subprocess.CalledProcessError as failure:
    if root.disk()["owner"] == other:
        defect(f"an available volume keeps the root volume from being failed over: {json.loads(failure.stdout)['refused']}")
finally:
    on(other, "systemctl start tidewater-agent")
    until("the hosts", are_hosts_up)
    tidewater("host", "uncordon", other)
""")
