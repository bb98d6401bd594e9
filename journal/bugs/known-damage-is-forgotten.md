# Known damage was forgotten

Date: 2027-01-09. Found by: independent testing of the checksums, before their release. Status: fixed.

**How it showed.** Reads of a damaged block failed until the drive failed one flush, or was full during a restart. Then the damage was served, and its alert ended.

**Cause.** Any error of `sums.log` removed that file, which has the list of damaged blocks.

**Fix.** A log that fails is first copied to a new file, so one failed flush costs no checksums. If that fails too, it is renamed to `sums.old`, whose list of damaged blocks counts until one of those is written or repaired. Writes to closed blocks wait for the copy.

**Test.** `known_damage_is_forgotten.py` in lab/defects.
