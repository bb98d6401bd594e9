"""An operator moves a volume's disk with `tidewater move start`, and meanwhile its tenant grows the volume.

docs/openstack.md says that growing a volume restarts its move. So the volume must grow, and stay usable.
`--hold` stands for a long copy. The control leaves out the move.
"""

from rigs.bare_cloud_rig import play

play("""
volume = Volume()
if not CONTROL:
    tidewater("move", "start", volume.id, "--hold")
    time.sleep(3)
volume.act("os-extend", new_size=2)
until("the answer", lambda: volume.show()["status"] != "extending")
shown = volume.show()
if (shown["status"], shown["size"]) != ("available", 2):
    defect(f"the volume is {shown['status']} with {shown['size']} GiB")
""")
