# A lagging standby had no bytes remaining

Date: 2027-01-10. Found by a model, testing reports. Status: fixed.

**How it showed.** A standby that lacked 73 MiB was shown with 0, and an evacuation took it for near.

**Cause.** Only dirty and unscanned blocks counted, and only while a stream ran.

**Fix.** A standby's figure includes the writes that are queued or in flight. Without a stream, each report counts the dirty blocks.

**Test and cost.** The story, in both forms. A current standby whose guest writes now shows a small figure, where it showed 0.
