# An idle VM that has arrived without a controller cannot be paused

Date: 2027-01-06. Finding: review 363. Status: open. Found by a tester of the fix of review 260, in session 2.

## How it showed

The controller died during a migration. The VM made no request on its new host, but the agent did not answer the message that stops its queues. The fix of review 260 has caused this, and lists it as a cost.

## Cause

`Session::quiesce` waits for the read that stands for the guest's arrival, and that read waits for the registry.

## Why it is open

It was found at the end of the session. No fix has been tried. The fix of review 260 stays meanwhile, because that defect corrupted data.
