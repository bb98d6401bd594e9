# A bit that flipped while an image was filled became data

Date: 2027-01-10. Status: fixed. Found by a model, trying known suspicions.

**How it showed.** During a change of drive, the new drive damaged a block that it had been given. The evacuation passed, and the damage was served. `disk create --from` did the same.

**Cause.** A new image had no checksums until they were made, in the background, from what its drive returned.

**Fix.** `NewImage` computes them from the data that it is given, and stores them before the image becomes a copy (`volume/checksums/new_image.rs`). That covers changes of drive, clones, recoveries, restores, uploads and imports.
A clone that shares its template's blocks gets the checksums of its checked reads.

A crash just after a change of drive is committed used to make the new files look restored, which cost them their checksums. The record of the orderly close now follows the new image, and vouches for them.

**Tests.** `a_copy_that_nobody_has_vouched_for_on_its_new_drive_keeps_its_checksums`, `what_a_drive_does_to_a_new_image_is_never_served` and `what_a_new_drive_does_during_a_migration_is_never_served`.

**Cost.** The filling hashes its data, and nothing reads the image again afterwards. The pause of a change of drive has up to five more syncs, and writes at most about 16,000 checksums beyond those of its last round.

**What remains.** The damaged block gives an error, and the old drive's is deleted. An import that takes or shares its file's blocks has never read them, and gets its checksums as before.
