# A push by root ended a disk's scheduled backups

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** The service could not write in the folders that the push had made.

**Cause.** They belonged to root.

**Fix.** Root gives what it stores to the owner of the archive's directory.

**Test and cost.** `root_gives_away_what_it_has_stored_and_nothing_behind_a_link`.
