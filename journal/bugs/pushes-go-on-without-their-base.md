# Pushes built on a chunk that the store had lost

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** Every later push exited 0, and made a point that could not be restored.

**Cause.** A push trusted its base's objects unseen.

**Fix.** It lists the series' data and reads the base's maps, and sends again whatever is missing. It says so.

**Test and cost.** The story. A push costs one request for each GiB of the disk, and one for each 1,000 objects. A chunk that is there and has been changed is still found only by `archive verify`.
