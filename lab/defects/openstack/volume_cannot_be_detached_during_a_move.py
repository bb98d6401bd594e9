"""An operator moves a volume's disk with `tidewater move start`, and meanwhile its tenant detaches the volume.

docs/openstack.md says that detaching a volume restarts its move. So the volume must become available.
`--hold` stands for a long copy. The control leaves out the move.
"""

from rigs.bare_cloud_rig import play

play("""
server, volume = Server(None, "cedar"), Volume()
until("the boot", lambda: server.report("vda"))
server.plug(volume)
server.check()
time.sleep(3)
if not CONTROL:
    tidewater("move", "start", volume.id, "--hold", "--to", "birch")
    time.sleep(3)
nova("DELETE", f"servers/{server.id}/os-volume_attachments/{volume.id}")
if not within(25, lambda: volume.show()["status"] == "available"):
    listed = nova("GET", f"servers/{server.id}/os-volume_attachments")["volumeAttachments"]
    plugged = volume.id in on("cedar", f"virsh dumpxml {server.id}")
    defect(f"the detach has failed halfway. Cinder: {volume.show()['status']}, Nova: {len(listed)} attachment, "
           f"Tidewater: attached to {volume.disk().get('attached')}, the guest has the disk: {plugged}")
""")
