# A revocation stopped the previous release

Date: 2027-01-10. Status: fixed. Found by a model, testing the upgrade from 7fea7fea.

**How it showed.** A `backup` certificate was revoked before `upgrade finish`. The older agents then got no orders, and the older controller could not start.

**Cause.** The revocation was stored with a role that 7fea7fea did not know. `filed_under` ended in a wildcard, and nothing checked what was stored.

**Fix.** An update of the registry [is refused](../additions.md) if it has anything that the previous release cannot read, and `filed_under` names every role. b108e9c6 itself cannot be mended, so the changelog says what to avoid on the way through it.

**Test.** `store::batches::an_update_that_stores_something_new_is_refused_alone_until_the_upgrade_is_finished`, and two stories from b108e9c6. The second uses what version 13 adds to the registry. It fails in a build without the refusal that forgets the gate of `HostEntry::has_nova`.
