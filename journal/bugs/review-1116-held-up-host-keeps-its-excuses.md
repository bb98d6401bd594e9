# A host that was held up kept its standbys out of sync

Date: 2027-01-08. Finding: review 1116. Status: fixed. Found by [torture's rollouts](../torture-rollouts.md).

A host that was once ready keeps its place, and its standbys stayed excused with it. If a guest then connected there, those disks could not fail over until it left. The halt after 30 minutes counts only for a host that is ready.

The excuse now ends whenever anything else keeps the host on, as it does in a pause. If an orchestrator reboots the host all the same, guests wait as for any standby that fails.

The test is `a_kept_standby_gets_back_in_sync_while_its_host_is_held_up`.
