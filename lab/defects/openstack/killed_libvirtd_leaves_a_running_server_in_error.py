"""The source's libvirtd is killed while a server's memory is being copied, and is started again. The guest runs on, and loses nothing.

So Nova must come to show it as ACTIVE, with one attachment, and must be able to migrate it (P196). With `destination`, the other libvirtd is killed.
"""

from rigs.cloud_rig import play

play("""
server = boot(Volume(imageRef=image()), "ash")
qemu, victim = stall_migration(server), "birch" if "destination" in sys.argv else "ash"
with killed(victim, "libvirtd"):
    time.sleep(3)
on("birch", f"kill -CONT {qemu} || true")
settle(server)
if within(40, lambda: server.show()["status"] == "ACTIVE"):
    server.check()
    server.migrate("cedar")
    server.check()
else:
    server._check_writes("vda", rebooted=False)
    defect(f"the guest runs, but Nova has it in {server.show()['status']}: {fault(server)}")
""", "the server is active, and was migrated")
