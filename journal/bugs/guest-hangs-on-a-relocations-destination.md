# A guest hung on the destination of a relocation

**Found by** independent testing of drives.

**How it showed.** The destination hung during the last round, and the guest waited for as long, although its own drive was sound.

**Cause.** The closed copy waited for the destination without a limit.

**Fix.** All work on the destination passes through `Destination::run`, which stops waiting once the drive is reported as hung. The commit is a separate step, so a thread that returns late cannot make it. The guest still waits for the 10 s or so that it takes to call a drive hung.

**Test.** `lab/defects/drives/guest_hangs_on_a_relocations_destination.py`.

**Cost.** A relocation is given up once its destination is reported as hung.
