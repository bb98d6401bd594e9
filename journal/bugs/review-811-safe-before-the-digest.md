# A host is called safe before it has begun the digest of an imported file

Date: 2027-01-06. Finding: review 811. Status: [fixed later](imported-files-were-guessed-at.md).

Found by a tester of the fix of review 760, in session 4.

## How it showed

An imported disk moved away from a host with a slow drive, which was rebooted in good order after `host wait --safe`. `disk recover` refused the untouched file, which it had accepted before the fix of review 760.

## Cause

`finish_retiring` ends the retirement while the file is still being released, and the digest is announced only after that. A report in between shows no obstacle.

## What might fix it

No fix has been tried, because it was found at the end of the last session. The retirement could last until the digest has been announced, with a limit for a drive that hangs. The fix of review 760 stays, because a refusal is better than wrong bytes.
