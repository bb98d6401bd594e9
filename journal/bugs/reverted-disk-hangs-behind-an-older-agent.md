# A reverted disk hung behind an older agent

Date: 2027-01-10. Status: fixed. Found by a model, testing upgrades.

**How it showed.** A disk had once been reverted, and its owner was upgraded. Tools and booting guests on a host that still had b108e9c6 then got no answer. No release had this.

**Cause.** The owner answered with a new variant, whatever version the connection had.

**Fix.** An older agent gets the answer that it knows, and [the handshake refuses to send it any other](../additions.md).

**Test.** The story.
