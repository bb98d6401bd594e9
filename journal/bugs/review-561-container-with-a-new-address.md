# A host with no network card is turned away at a new address after a reboot

Date: 2027-01-06. Finding: review 561. Status: open, but for [review 695](review-695-container-restarts-with-a-new-address.md). Found by the fixer of review 560, in session 3.

## How it shows

An agent in a container comes back with another address, after its machine has rebooted. It exits with 2, and says that its directory may be a copy. Its disks stay down until an operator deletes the file `id` in its `--data`.

## Why it is open

After a reboot such an agent reports exactly what a clone of it would, and the original of a clone may be cut off and still confirm writes. Letting it in was tried, as the fix of review 440, and lost those writes in [review 560](review-560-clone-takes-the-name-of-a-cut-off-host.md).
The same holds for a host whose address changes together with its cards or its machine id. So these hosts wait for an operator, and say so.

## A change of leader

The same happened without a reboot if the leader had changed, because only the leader's memory had the hash of review 695. That was fixed on 2027-01-09. The registry now has the hash of each agent without a network card,
once the cluster's version is 11. Such a host's first report after a reboot waits for one write. The test is the story with `cardless new-leader`.
