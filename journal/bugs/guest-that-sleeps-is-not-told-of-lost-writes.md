# A guest that sleeps is not told of lost writes

Date: 2027-01-09. Found by independent testing of the clients. Status: open. No fix has been tried.

A guest on vhost-user has an unflushed write when its disk's owner loses power. It then suspends to RAM and wakes, which resets its device. The agent takes that for a reboot, so the guest's next flush succeeds although the write is gone.

By reading, the agent gets the same messages from both: the rings stop, and start anew with a fresh inflight region. So a fix must treat them alike. It could fail the first flush after a reset, if the guest before
had unflushed writes that may be lost, and was never given an error. That needs both facts in a place that outlasts the agent and the region. A guest that has really rebooted would get that one error too.

The story is `audit/exports/guest_that_sleeps_is_not_told_of_lost_writes.py`.
