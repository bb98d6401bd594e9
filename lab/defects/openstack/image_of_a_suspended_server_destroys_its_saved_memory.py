"""A tenant suspends a server that has a local root disk and a volume, makes an image of it, and resumes it.

Nothing has touched the volume, so the resume must succeed, with the same guest (P195). Instead the image's upload
hands the volume over to nobody, the resume is refused, and Nova deletes the saved memory.
Refusing the image would be right too. The control leaves out the image.
"""

from rigs.cloud_rig import play

play("""
server, volume = boot(None, "ash"), Volume()
server.plug(volume)
server.check()
server.act("suspend", status="SUSPENDED")
before = volume.disk()["holder"]["run"]
if not CONTROL:
    with contextlib.suppress(HttpError):
        server.order("createImage", {"name": "root"})
    assert settle(server) == "SUSPENDED"
after = volume.disk()["holder"]["run"]
server.order("resume")
if (status := settle(server)) != "ACTIVE":
    name = server.show()["OS-EXT-SRV-ATTR:instance_name"]
    kept = name in on("ash", "ls /var/lib/libvirt/qemu/save")
    defect(f"the resume has left the server in {status}. The volume's run went from {before} to {after} while no "
           f"guest ran. The saved memory is {'kept' if kept else 'deleted'}. {fault(server)}")
else:
    server.check()
""", "the same guest writes on after the resume")
