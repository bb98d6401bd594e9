# Any host could rename a healthy disk, and put its own under that name

Date: 2027-01-05. Finding: security 3. Status: fixed. Found by the review of 7da652d4.

## How it showed

A host reported an unknown disk with the victim's name, and with the proof of another disk (`lab/defects/security/host_takes_a_disks_name.py`). A real grant that a restore had
forgotten did the same, and no proof at all was needed if the victim had no owner.

## Cause

Beside the mismatch of security 2, a proof did not cover the disk's name.

## Fix

A proof now covers the name, and only such a proof takes a name from another disk. Without one, a name changes hands only between two disks from before the registry.
A record that is made again takes its name from the copy with the best proof. A proof without a name still shows ownership. It is given to a disk that a restore
has renamed, because its copies go on reporting the first name.

## Test

`a_grant_that_a_restore_has_forgotten_does_not_win_another_disks_name` in `crates/controller/tests/api/hostile.rs`.

## Cost

A cluster at version 8 goes on issuing and accepting proofs without names. A forgotten disk of which only a standby is left no longer takes its name from an older one.

## Attempts to break it

A backup from before `upgrade finish` takes the cluster back to version 8, where a proof with a name did not count as proof of that name. So a disk that had been deleted and made
again since the upgrade lost its name to the deleted one. Such a proof now counts at any version. The test is `a_backup_from_before_the_upgrade_gives_no_name_back_to_a_deleted_disk`
in `crates/controller/tests/api/upgrades.rs`.

After a restore that had forgotten a disk, a host could still take its name with an invented disk whose id sorts later. Any host could do so by reporting first. One that had never been
found to need proofs could also do so while the true disk's roll call was open. A proven name now beats a disk whose owners have no proof, whichever is the newer. The tests are the two
named `an_invented_disk_..._that_a_restore_has_forgotten` in `crates/controller/tests/api/hostile.rs`. A host that reports first, and poses as a standby, still gets the name, because a
replica has no proof (review 60). Its disk serves nothing.
