# A revert trusted an older agent's silence

Date: 2027-01-10. Status: fixed. Found by a model, reviewing what this release adds to the protocol. No release had this.

**How it showed.** Before `upgrade finish`, a plain client wrote, and its agent restarted. The disk was then reverted, although that client could come back with an outdated cache.

**Cause.** A revert is refused while the owner reports such a client. An owner of version 12 reports none, and a newer one cannot follow a client whose connections have no names yet. The controller took a missing field for a no, as it had for [`disk verify`](verify-passes-a-damaged-disk-on-an-old-agent.md).

**Fix.** Until the finish, only a disk that is attached can be reverted, since no plain client writes to that. This costs one more command for any other disk.

**Test.** The story, with each of the two agents older and with neither.
