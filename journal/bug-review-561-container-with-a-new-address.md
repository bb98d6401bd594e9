# A host with no network card is turned away at a new address

Date: 2027-01-06. Finding: review 561. Status: open. Found by the fixer of review 560, in session 3.

## How it shows

An agent in a container comes back with another address. It exits with 2, and says that its directory may be a copy. Its disks stay down until an operator deletes the file `id` in its `--data`.

## Why it is open

Such an agent reports exactly what a clone of it would, and the original of a clone may be cut off and still confirm writes. Letting it in was tried, as the fix of review 440, and lost those writes in [review 560](bug-review-560-clone-takes-the-name-of-a-cut-off-host.md).
