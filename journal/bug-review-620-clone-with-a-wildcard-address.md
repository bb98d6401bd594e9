# A clone takes a host's name if both listen on every address

Date: 2027-01-06. Finding: review 620. Status: open. Found by a tester of the fix of review 560, in session 3.

## How it showed

With `--listen 0.0.0.0`, a clone with another address and another network card took the name of a host that was cut off. Both confirmed writes, and afterwards neither served the disk. Hosts that were set up by `tidewater join` listen on one address, and are not affected.

## Cause

Both register as `HOSTNAME:port`, so the controller sees one address.

## What is left to try

No fix has been tried, because it was found after the code had been frozen.
