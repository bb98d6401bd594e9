# A chmod made known damage pass for data

Date: 2027-01-10. Status: fixed.

**How it showed.** Reads of a damaged block failed. After a `chmod -R` and a restart, the block was served and its alert had ended.

**Cause.** A new time of change counted as a replacement of the files, and a replacement removed the checksums together with the list of damaged blocks.

**Fix.** The checksums stay whenever they [provably belong to the image](../provenance.md). Where they go, `Checksums::discard` keeps the list. Only an image that is about to be compared with its owner in full, or to be written without checksums, loses that too.

**Test.** `checksums_outlast_new_attributes_and_known_damage_outlasts_a_restore`, the table in `volume/provenance/judge/tests.rs`, and `damage/chmod_makes_known_damage_pass_for_data.py`.

**Cost.** A backup of an open copy may take the list before the guest overwrites a damaged block, and the image afterwards. Once it is restored, that block reads as an error, as it did when the list was taken.
