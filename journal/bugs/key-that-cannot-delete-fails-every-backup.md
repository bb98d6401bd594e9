# A key that may not delete failed every push

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** Each push made its point, exited 1, and had the next one read the whole disk.

**Cause.** Its last step only tidies a marker away, but its failure abandoned the point's backup.

**Fix.** That step may fail. After any other error of a commit, neither backup is abandoned, and the error says that the point may exist.

**Test and cost.** The story.
