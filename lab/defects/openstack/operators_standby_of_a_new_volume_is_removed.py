"""An operator gives a volume that Cinder has just made a sync standby and a limit. Nothing fails.

Both commands exit 0, so both must hold (P84, P42, P68). Instead cinder-volume removes them two passes later, which by default is up to
two minutes, with no alert: a creation that succeeds leaves its volume marked as unsettled. The control waits for those passes first.
"""

from rigs.cloud_rig import play

play("""
volume = Volume()
CONTROL and time.sleep(20)
tidewater("standby", "add", volume.id, "--sync")
tidewater("disk", "limit", volume.id, "--iops", "500")
assert volume.disk()["standby"]
if within(25, lambda: not volume.disk()["standby"]):
    time.sleep(1)
    defect(f"the standby has gone. The limits are {volume.disk().get('limits')}, and the alerts {tidewater('alerts')}")
""", "the standby has stayed")
