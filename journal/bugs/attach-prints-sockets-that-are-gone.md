# `disk attach` printed sockets that were gone

**Found by** independent testing of faults of hosts.

**How it showed.** After a clean-up of the sockets' directory, no hypervisor could connect until a detach.

**Cause.** The agent made each socket once, and never looked at its file again.

**Fix.** It looks once a second and at each change of its orders, and listens anew. Open connections stay. For up to a second after the removal, a repeated `disk attach` can still print a path that is about to return.

**Test.** The story `audit/reports/attach_prints_sockets_that_are_gone.py`.

**Cost.** The agent looks at each socket's file once a second.
