# A replaced machine with its successor's address and machine id takes its name back

Date: 2027-01-06. Finding: review 435. Status: open. Found by the fixer of review 300, by reading, and reproduced in session 3.

## How it shows

As in [review 300](bug-review-300-replaced-machine-at-the-same-address.md), but both machines were installed from an image that has a machine id in it. The old one gets the name, and the new one's agent stops. No file is deleted.

## Why it is open

The controller hears of a former data directory, from the registered address, with the registered machine id and a new boot id. A machine that once booted without its data drive, and has it again, reports exactly that,
and must get its disks back. A hardware id would tell some such machines apart, but not two virtual ones with the same definition. That has not been tried.
