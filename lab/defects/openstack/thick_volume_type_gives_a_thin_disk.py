"""A volume type has Cinder's own spec `provisioning:type=thick`, and a volume is made with it.

A spec that Tidewater does not enforce must be refused (P205). Instead the volume is available, and has no space set aside.
The control's type has an unknown spec in Tidewater's own scope.
"""

from rigs.cloud_rig import play

play("""
kind = volume_type({"tidewater:type" if CONTROL else "provisioning:type": "thick"})
volume = Volume.__new__(Volume)
volume.id = cinder("POST", "volumes", {"volume": {"size": 1, "volume_type": kind}})["volume"]["id"]
atexit.register(cinder, "DELETE", f"volumes/{volume.id}")
status = until("the creation", lambda: (it := volume.show()["status"]) != "creating" and it)
if status == "available" and not within(15, lambda: volume.disk()["allocated_bytes"] >= 1 << 30):
    defect(f"a thick volume of 1 GiB is available, and has {volume.disk()['allocated_bytes']} bytes")
""", "the volume is refused, or thick")
