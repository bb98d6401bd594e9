# A relocation to a hung drive never ended

**Found by** independent testing of drives.

**How it showed.** The destination hung in the first round. The evacuation waited for good, and no alert fired.

**Cause.** Nothing probed a drive for a relocation that was arriving there.

**Fix.** `Destination::run` has the drive probed about once a second. A failure is reported on the source too, because the space of a failed drive is not reported. The disk then leaves the host.

**Test.** `lab/defects/drives/relocation_to_a_hung_drive_never_ends.py`.

**Cost.** The destination's drive is probed about once a second during a relocation.
