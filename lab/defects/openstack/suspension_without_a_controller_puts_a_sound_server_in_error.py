"""A tenant suspends a server while the controllers are down. The guest runs on unharmed, but the server is in ERROR for good.

The driver asks a controller before it has changed anything, and lets the failure pass to Nova as a fault of the server. A tenant's only
way out is a hard reboot, and the server holds up its host's draining. It would be right to stay ACTIVE. The control leaves the controllers up.
"""

from rigs.cloud_rig import play

play("""
server = boot(Volume(imageRef=image()), "cedar")
with contextlib.nullcontext() if CONTROL else killed("control", CONTROLLERS):
    server.order("suspend")
    within(60, lambda: not server.show()["OS-EXT-STS:task_state"])
if settle(server) == "ERROR":
    defect(f"the server is in ERROR, while its guest is {on('cedar', 'virsh domstate ' + server.id).strip()}. {fault(server)}")
""")
