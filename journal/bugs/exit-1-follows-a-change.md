# Exit 1 could follow a change

**Found by** a review of the promises.

**How it showed.** P84 said that exit 1 means that nothing changed. A failover exits 1 after it has promoted other disks, `evacuate --exec` after it has cordoned and moved, and `disk verify --repair` after it has overwritten blocks.

**Cause.** Those commands fail in part. The JSON of a repair was the same as that of a mere comparison, and the errors of the other two named only what had failed.

**Fix.** The exit codes stay, because scripts rely on them, as P48 and P110 promise. A repair lists `overwritten_on`, and the other two errors count what was promoted, fenced or moved. P84 keeps its words, so the exit code remains an open defect, which the story of the same name shows.

**Test.** The repair in the acceptance tests' `scrubbing.rs` checks its result.
