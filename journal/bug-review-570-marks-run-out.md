# The marks of vhost-user guests run out

Date: 2027-01-06. Finding: review 570. Status: open. Found by the fixer of review 434, while fixing that.

## How it shows

A guest's memory is kept, and its disk is deleted. The next disk of that name loses its write session, and is attached 91 times for each epoch between the two sessions. Its guest then has the old guest's mark, and
the old guest can overwrite it. A guest that flushed and stopped names no session, so its mark comes round only after 8,191 attachments. A fenced guest of the same disk has the same limits.

The marks also begin at a random place if the registry has forgotten the deleted disk, which it does after 90 days or through a restore. The chance of a match is then 1 in 8,191 for each attachment in the lineage.

## Why it is open

[Keeping the marks of a name's disks apart](bug-review-434-two-disks-share-a-mark.md) removed the chance from ordinary use, and cannot do more. A name can have any number of guests, and a mark has 15 bits, so
two of them must share one in the end. Refusing further attachments would leave a disk unusable for the sake of saved memory that probably does not exist, and that Tidewater cannot see.

A longer mark has no place. Only the guest's memory travels with a saved VM. The driver reads the used ring's flags and its index, and every entry may hold a completion that it has yet to read.
