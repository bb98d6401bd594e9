# A slow drive never got a backup

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** Each try ended with "its host has gone silent", while that host was answering.

**Cause.** A request's time in the queue counted.

**Fix.** The minute counts from the host's last answer, in pushes and in restores.

**Test and cost.** `a_request_waits_for_as_long_as_others_are_answered`.
