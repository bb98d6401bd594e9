"""A server's host dies while its memory is being copied to another. Its volume has a sync standby, so Nova's evacuation must succeed (P198).

Instead Cinder refuses the new host, because the volume still has both attachments of the migration.
With `switched`, the guest has arrived by then, and waits for a handover that never comes.
"""

from rigs.cloud_rig import play

play("""
root = Volume(imageRef=image(), volume_type=volume_type({"tidewater:standby": "sync"}))
server = boot(root, "ash")
until("the standby", lambda: root.disk()["standby"]["can_promote"])
qemu, path = stall_migration(server), f"os-services/{service('ash')['id']}"
is_switched = "switched" in sys.argv
with killed("ash", "nova-compute"), contextlib.ExitStack() as dying:
    if is_switched:
        on("birch", f"kill -CONT {qemu}")
        until("the switch", lambda: server.id not in on("ash", "virsh list --uuid"))
        atexit.register(on, "birch", f"virsh destroy {server.id} || true")
    dying.enter_context(killed("ash", "tidewater-agent libvirtd"))
    if not is_switched:
        on("ash", f"kill -KILL {qemu}")
        on("birch", f"kill -CONT {qemu} || true")
        until("the new QEMU's end", lambda: server.id not in on("birch", "virsh list --uuid"))
    until("ash to be missed", lambda: not are_hosts_up())
    nova("PUT", path, {"forced_down": True})
    server.order("os-resetState", {"state": "active"})
    server.order("evacuate", {"host": "cedar"})
    if settle(server) == "ACTIVE":
        server.check(rebooted=True)
    else:
        defect(f"the evacuation has failed: {fault(server)}")
until("Nova to remove the old guest", lambda: not nova("GET", "os-migrations?status=done")["migrations"])
nova("PUT", path, {"forced_down": False})
""", "the server was evacuated")
