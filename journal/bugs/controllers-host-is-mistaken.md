# The host of the only controller was missed, and another was taken for it

Date: 2027-01-10. Found by a model, testing earlier fixes, and by a failure of the suite. Status: fixed.

**How it showed.** A rollout patched the host of the only controller, where that controller and its agent advertised two names of one address. In a run of the suite, a dry run said of another host that it ran the only controller.

**Cause.** Three facts of different strength all counted as "may have": that a host has the address, that its agent shares the controller's kernel, and that it has not said its addresses. Two agents on one kernel then tied, and neither was chosen.
An agent whose first look at its addresses is held up reports that it may have any. That alone made it the controller's host, with a refusal that sounded final.

**Fix.** The evidence has four ranks, and the strongest on each machine wins. A host that has only not said where it is still waits, and says that, but no plan calls it indispensable.

**Tests.** The stories `controller_with_a_short_name_is_not_found.py` and `host_without_addresses_passes_for_the_controllers.py`. It costs nothing.
