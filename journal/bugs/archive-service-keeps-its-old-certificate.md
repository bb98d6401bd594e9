# The archive's service kept its old certificate

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** After a rotation it stayed active, and made no backup.

**Cause.** systemd copies the credentials once, at the start.

**Fix.** The service exits once the controllers have refused its certificate three times in a row, and systemd starts it again.

**Test and cost.** The story.
