# A bucket with Object Lock took no backup

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** Every write was refused.

**Cause.** S3 wants a checksum on writes to such a bucket.

**Fix.** Each write carries its SHA-256, which its signature needs anyway.

**Test and cost.** The story, on a model of S3.
