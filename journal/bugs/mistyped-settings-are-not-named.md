# Mistyped settings for S3 were not named

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** An endpoint without a scheme, a key with a carriage return and a wrong bucket got the library's messages, or advice to make a new archive.

**Cause.** Nothing checked them, and a missing bucket passed for a missing object.

**Fix.** Values are trimmed, the endpoint is checked, and a missing bucket is named.

**Test and cost.** The story.
