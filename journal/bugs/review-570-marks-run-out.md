# The marks of vhost-user guests run out

Date: 2027-01-06. Finding: review 570. Status: fixed on 2027-01-08, by [one process for each attachment](one-process-for-each-attachment.md). What follows is from before that. Found by the fixer of review 434, while fixing that.

## How it shows

A guest's memory is kept, and its disk is deleted. The next disk of that name loses its write session, and is attached 91 times for each epoch between the two sessions. Its guest then has the old guest's mark, and
the old guest can overwrite it. A guest that flushed and stopped names no session, so its mark comes round only after 8,191 attachments. A fenced guest of the same disk has the same limits.

The marks also begin at a random place if the registry has forgotten the deleted disk, which it does after 90 days or through a restore. The chance of a match is then 1 in 8,191 for each attachment in the lineage.

## Why it is open

[Keeping the marks of a name's disks apart](review-434-two-disks-share-a-mark.md) removed the chance from ordinary use, and cannot do more. A name can have any number of guests, and a mark has 15 bits, so
two of them must share one in the end. Refusing further attachments would leave a disk unusable for the sake of saved memory that probably does not exist, and that Tidewater cannot see.

A longer mark has no place. Only the guest's memory travels with a saved VM. The driver reads the used ring's flags and its index, and every entry may hold a completion that it has yet to read.

## The argument was checked again

That was in session 4, by reading. It holds for the defect as a whole: the agent cannot see saved memory, so it can never retire a mark, and any fixed number of marks runs out. A forgotten disk leaves nothing to keep its marks apart from.
The rest of what a hypervisor carries along offers no room either. The queues' indexes must agree with the guest's memory, the server is never shown the saved configuration, the feature bits change what the driver does, and the inflight region stays behind.

The argument does not show that 90 attachments is the best possible limit. That number comes from adding the session and the attachment with a stride (`device/marks.rs`). A counter in the record that rose with each would last for 8,191 of them together.
It would only put the defect off, and every server would need the counter's past values to recognise a guest that has migrated, so it was not built.
