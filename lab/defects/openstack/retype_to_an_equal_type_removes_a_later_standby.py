"""A volume is retyped to a type with the same settings, which Cinder does without its driver. An operator then gives it a sync standby.

That must hold (P84, P42). But the volume's mark still names its first type, so cinder-volume removes the standby. The control has no retype.
"""

from rigs.cloud_rig import play

play("""
old, new = volume_type({}), volume_type({})
volume = Volume(volume_type=old)
time.sleep(20)
if not CONTROL:
    volume.act("os-retype", new_type=new)
    until("the retype", lambda: volume.show()["volume_type"] == new)
tidewater("standby", "add", volume.id, "--sync")
assert volume.disk()["standby"]
if within(25, lambda: not volume.disk()["standby"]):
    defect(f"the operator's standby has been removed: {brief(volume)}")
""")
