"""A tenant's retype from an async standby to a sync one fails while an operator drains the server's host (P205).

A tenant knows of no moves. Growing, attaching and detaching make way, but the requests about standbys do not. The control has no drain.
"""

from rigs.cloud_rig import play

play("""
new = volume_type({"tidewater:standby": "sync"})
volume = Volume(imageRef=image(), volume_type=volume_type({"tidewater:standby": "async"}))
server = boot(volume, "ash")
if not CONTROL:
    drain = tidewater("evacuate", "--host", "ash", "--hold")
    atexit.register(tidewater, "host", "uncordon", "ash")
    atexit.register(tidewater, "evacuation", "cancel", drain["id"])
    until("the move", lambda: volume.disk().get("moving"))
volume.act("os-retype", new_type=new)
time.sleep(2)
volume.wait("in-use")
if volume.show()["volume_type"] != new:
    defect(f"the retype has failed: {brief(volume)}")
""")
