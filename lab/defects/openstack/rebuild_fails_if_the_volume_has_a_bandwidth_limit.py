"""A server's root volume has a type with `total_bytes_sec` of 10 MiB. It is rebuilt from an image with 316 MiB of data.

The limit's consumer is `front-end`, so it is meant for the guest. But the driver writes the image through it too.
Nova waits 20 s for each GiB of an image, and leaves the server in ERROR. The rebuild must succeed (P204).
The control leaves out the limit.
"""

from rigs.cloud_rig import play

play("""
import os
limit = None if CONTROL else {"total_bytes_sec": str(10 << 20), "consumer": "front-end"}
root = Volume(imageRef=image(), volume_type=volume_type(qos=limit))
server = boot(root, "ash")
large = glance("POST", "images", {"name": "large", "disk_format": "raw", "container_format": "bare"})["id"]
atexit.register(glance, "DELETE", f"images/{large}")
data = Path("/shared/guest/boot.raw").read_bytes().ljust(130 << 20, bytes(1)) + os.urandom(1 << 20) * 300
glance("PUT", f"images/{large}/file", headers={"Content-Type": "application/octet-stream"}, data=data)
began = time.monotonic()
server.order("rebuild", {"imageRef": large})
status, waited, state = settle(server), time.monotonic() - began, root.show()["status"]
until("the copy", lambda: root.show()["status"] != "downloading")
print(f"Nova was done after {waited:.0f} s, and the copy after {time.monotonic() - began:.0f} s")
if status != "ACTIVE":
    defect(f"the rebuild has left the server in {status} while its volume was still {state}. {fault(server)}")
server.delete()
root.wait("available")
cinder("DELETE", f"volumes/{root.id}")
""", "the server was rebuilt")
