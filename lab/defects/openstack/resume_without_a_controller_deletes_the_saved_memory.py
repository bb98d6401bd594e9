"""A tenant resumes a suspended server while the controllers are down for a minute.

A restore needs a controller, so the resume may wait or fail. But the memory still matches the volume, so it must be
kept (P133). Instead the driver fails inside Nova's start of a guest, whose cleanup deletes the saved memory.
The control leaves the controllers up.
"""

from rigs.cloud_rig import play

play("""
server = boot(Volume(imageRef=image()), "cedar")
server.act("suspend", status="SUSPENDED")
is_saved = lambda: server.show()["OS-EXT-SRV-ATTR:instance_name"] in on("cedar", "ls /var/lib/libvirt/qemu/save")
assert is_saved()
with contextlib.nullcontext() if CONTROL else killed("control", CONTROLLERS):
    server.order("resume")
    within(60, lambda: not server.show()["OS-EXT-STS:task_state"])
if (status := settle(server)) == "ACTIVE":
    server.check()
elif not is_saved():
    defect(f"the server is in {status}, and its saved memory has been deleted. {fault(server)}")
""", "the guest's memory has survived")
