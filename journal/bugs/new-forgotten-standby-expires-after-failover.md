# A standby that a restored record has forgotten expires after a failover

Date: 2027-01-05. Finding: new, review 14. Status: fixed. Found by a developer who was working on other fixes.

## How it showed

After the registry's backup, the standby's agent died and the standby was replaced on a third host. The owner and the registry were then lost while that host was down.
The operator restored the backup, waived both hosts and promoted the old standby. The third host returned with the only copy of a flushed write. That copy was listed as
an ordinary leftover, with no alert, and would have expired. `lab/defects/failovers/forgotten_standby_expires_after_failover.py` shows this on the real binary.

## Cause

A failover under a provisional record overrules the roll call, but recorded no gap, so it kept only the copies that the record knew. It also wins the very next epoch,
which the forgotten history may have used, so the returning copy did not look newer than the owner.

## Fix

Such a failover records a gap. A copy that the record does not know is kept if it is anywhere beyond the start of that gap.

## Test

`a_forgotten_standby_is_kept_after_a_failover_under_a_provisional_record`, in `ownership/tests/roll_call.rs`.

## Cost

The next backup after such a failover is a full one. If the failover ended the write session, a VM's saved memory is refused, as after a forced start. If the registry
later forgets another replica of that disk, that replica is kept too, perhaps without need. No format changes.
