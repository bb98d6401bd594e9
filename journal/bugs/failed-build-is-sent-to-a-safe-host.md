# Nova could send a failed build to a host that had been called safe

Date: 2027-01-10. Status: fixed. Found by reading Nova's conductor.

## How it showed

On the real cloud, cedar was called safe while a server that had been scheduled before its cordon was still being built on ash.

## Cause

The bridge took a server's claim on another host for the scheduler's last word. But the scheduler also chooses alternates for a build or a resize. After a failure, Nova claims one of those without checking that it is still enabled.

## Fix

A server that was being built or resized when the bridge first saw a host disabled counts for that host until it is past that stage, for at most 30 minutes.

Refusing attachments on a host that has been called safe was considered, and not built. It would fail the tenant's build, and would miss servers without volumes.

## Test

`Arrivals.test_a_host_must_stay_on_while_a_failed_build_could_be_sent_on_to_it`. It holds a build up, and does not play the retry itself.

## Cost

A drain waits for the builds that were under way anywhere in the cloud when it began.
