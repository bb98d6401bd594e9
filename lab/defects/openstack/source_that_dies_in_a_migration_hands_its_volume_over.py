"""A server's QEMU dies while its memory is being copied, and its volume is handed over as if the migration had succeeded (P197).

Nova takes a source that is shut off for a success, and `post_live_migration` sends the handover without asking libvirt, as the other
senders do. The control lets the migration succeed.
"""

from rigs.cloud_rig import play

play("""
volume = Volume(imageRef=image())
server = boot(volume, "ash")
name = server.show()["OS-EXT-SRV-ATTR:instance_name"]
qemu, before = f"$(cat /run/libvirt/qemu/{name}.pid)", volume.disk()["holder"]
server.start_migration("birch")
copying = "ss -Htn state established '( sport >= 49152 and sport <= 49215 )' -p | grep -q qemu"
on("birch", f'timeout 120 sh -c "until {copying}; do :; done" && kill -STOP {qemu}')
if not CONTROL:
    on("ash", f"kill -KILL {qemu}")
on("birch", f"kill -CONT {qemu} || true")
status = settle(server)
print(status, server.host(), [it["status"] for it in server.migrations()], brief(volume))
if CONTROL:
    server.check()
elif (now := volume.disk().get("holder")) and now["host"] == "birch" and now.get("booted_in") == before["booted_in"]:
    defect(f"the migration has failed, but its successor holds the volume. The server is in {status} on {server.host()}")
""")
