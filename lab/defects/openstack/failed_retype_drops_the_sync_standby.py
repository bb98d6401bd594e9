"""A tenant retypes a volume from a sync standby to an async one, while the other hosts are cordoned.

If the retype fails, Cinder still shows the old type, so the volume must still have that type's standby and limits (P205).
If it succeeds, the volume must have the new type's. The control leaves out the cordons.
"""

from rigs.bare_cloud_rig import play

play("""
old = volume_type({"tidewater:standby": "sync"}, {"total_iops_sec": "500"})
new = volume_type({"tidewater:standby": "async"})
volume = Volume(volume_type=old)
until("the standby", lambda: volume.disk()["standby"]["can_promote"])
others = [] if CONTROL else [it for it in HOSTS if it != volume.disk()["owner"]]
try:
    for host in others:
        tidewater("host", "cordon", host)
    assert volume.disk()["standby"]["can_promote"]
    volume.act("os-retype", new_type=new)
    time.sleep(2)
    volume.wait("available")
finally:
    for host in others:
        tidewater("host", "uncordon", host)
wanted = ("sync", 500) if volume.show()["volume_type"] == old else ("async", None)
def present():
    disk = volume.disk()
    return (disk.get("standby") or {}).get("mode"), disk.get("limits", {}).get("iops")
if not within(10, lambda: present() == wanted):
    defect(f"the volume's type gives the standby and the limit {wanted}, but its disk has {present()}")
""")
