# A host with no network card is turned away at a new address after a reboot

Date: 2027-01-06. Finding: review 561. Status: open, but for [review 695](review-695-container-restarts-with-a-new-address.md). Found by the fixer of review 560, in session 3.

## How it shows

An agent in a container comes back with another address, after its machine has rebooted. It exits with 2, and says that its directory may be a copy. Its disks stay down until an operator deletes the file `id` in its `--data`.
So it goes without a reboot too, if the leader has changed since the agent was last heard.

## Why it is open

After a reboot such an agent reports exactly what a clone of it would, and the original of a clone may be cut off and still confirm writes. Letting it in was tried, as the fix of review 440, and lost those writes in [review 560](review-560-clone-takes-the-name-of-a-cut-off-host.md).
The same holds for a host whose address changes together with its cards or its machine id. So these hosts wait for an operator, and say so.

The change of leader could be covered by storing the hash of review 695 in the registry, at the cost that its entry names. That has not been tried.
