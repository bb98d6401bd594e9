# Another archive's point passed for this one's

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** Objects that were copied between two archives with one key verified, and were restored.

**Cause.** The seal binds only the name.

**Fix.** Each point already had its archive's id, in the name of its backup. That is now checked, which covers old points too and needs no new format.

**Test and cost.** `a_point_of_another_archive_with_the_same_key_is_damage`.
