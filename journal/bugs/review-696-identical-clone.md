# A clone with its original's address and network card passes for it

Date: 2027-01-06. Finding: review 696. Status: open. Found by the fixer of [review 620](review-620-clone-with-a-wildcard-address.md), in session 4.

## How it shows

As in review 620, but the clone has the MAC address of one of its original's cards, or the original has no card. While the original is cut off, both confirm writes. If such a clone was made with its original's memory and has not rebooted, it passes at any address.

## Why no fix is possible

A clone with the same files, address and cards reports exactly what its original would after a reboot, and an original that is cut off says nothing. Refusing the clone would keep every host down after every reboot.
Stopping the original would need a lease, but an owner is promised to serve its guests while it reaches no controller.

A clone that shares only some cards looks like a host in which a card has been replaced. Without cards, one that advertises the same name from another IP address looks like a container after a reboot. Stricter rules would trade those two cases for hosts that stay down, and would leave the first.
