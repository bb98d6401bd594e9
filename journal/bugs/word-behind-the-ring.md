# The agent kept its mark in a word that belongs to the guest

Date: 2027-01-08. Findings: finding 2 and finding 3. Status: fixed.

## How it showed

SeaBIOS found no bootable device on vhost-user with `queue-size=256`. A driver that keeps a variable behind its used ring found that variable changed after one read.

## Cause

[The list of unanswered requests](../migration.md) used the two bytes after the used ring's last entry. That field exists only with `VIRTIO_RING_F_EVENT_IDX`. We had reasoned that a driver never reads it
without that feature, and had overlooked that it then need not allocate it either. SeaBIOS keeps its ring's size there once the ring has 256 entries, so the agent both read a false mark and overwrote the size.

## The audit

Every write to a guest's memory goes through `vhost/memory.rs`. These are its callers.

| write | is it the device's? |
| --- | --- |
| a request's data and status | Yes. They go only into that request's writable buffers, and only before it is completed. |
| the used ring's flags, index and entries | Yes, from the ring's start to its stop. A completion that the driver may not have read is never changed. |
| the word behind the used ring | No. This is gone, and so is its bit in the dirty log. |
| any of the above, in a packed ring or with `EVENT_IDX` | No. Neither was offered, but a hypervisor could accept them all the same. That now ends its connection. |

## Where the mark could go

The word held a code for the write session, and one bit that settled the list's length while a request was being completed.

| option | verdict |
| --- | --- |
| The upper bits of the flags | libblkio kicks only while the whole word is zero. |
| The registry's record of the run | A guest that reboots changes its session inside one run, and one that is stopped has none. Both would need a controller. |
| Stop offering indirect descriptors, so that half of the entries are always free | A ring of 128 would hold 42 requests, and running guests have accepted the feature already. |
| Flush before a completion that leaves no entry free | A guest at full depth would flush for every batch. |
| **A free entry, and the flags in the rare case that none is free** | Chosen. |

The mark is the length of the list's last entry, and an empty list is one entry with the id `END`. That entry also replaces the bit: it is stored behind the last request before that one's entry becomes a completion.

The earlier entry had dismissed this, because a ring may have no free entry. That is so only if all its entries name different heads, since a driver offers a head again only after it has read that head's completion. It also takes
indirect descriptors. Such a *full* ring needs two more states, "answering its last request" and "stopped". Both are in the flags, with the lowest bit set, so every driver reads them as "do not kick". Virtio allows only 0 and 1 there. The first lasts
for three stores, and the second only while the ring is stopped. The flags and the index are one aligned word, so one store ends the first state and publishes the completion.

A full ring that runs has no mark. If its agent is dead and the guest migrates, another of its rings must name the session, or the guest gets errors. Linux reuses the latest head first, so that needs a whole ring of requests just before the crash.
A driver that takes its heads in turn would meet it at every such migration.

At first the mark no longer named a disk or an attachment, because [runs](one-process-for-each-attachment.md) seemed to do that exactly. [That was wrong](review-960-fenced-memory-passes-for-the-holders.md), and it names them again.

## Guests of version 9

The entries of the old list read the same. Only a server that died inside its last completion needs the old bit, so the word is still *read* if the inflight region says that version 9 was the last to serve the ring. The region changes before the
first new request runs, because the word is stale from then on. Memory that version 9 left is accepted if its guest had stopped. If that agent was dead when its guest was saved, the guest gets errors. The format of version 8 is gone.

## Wrong guesses

- Rings were first checked one by one as they started, so a full ring was refused before the ring that could vouch for it had been seen. They are now checked when one is enabled.
- We expected version 9 always to mark a stopped ring. Under a new controller its record has no lineage, and it clears the word instead.

## Tests

`outstanding/tests.rs` restarts a server after every single store, on rings of 1 to 8 entries, and checks the list, the unread completions and the bytes behind the ring. `given_memory.rs` compares all of a guest's memory.
In `lab/guests`, `firmware.rs` boots Linux from a Tidewater disk with SeaBIOS and OVMF on both protocols, and `upgrades.rs` replaces a real agent of version 9 that has requests outstanding.

These tests of `crates/vhost` were replaced.

| old check | new check |
| --- | --- |
| A fence, a loss of flushed writes, or another disk of the same name follows a guest in its mark. So does a replacement, for rings that name no attachment. | A hypervisor that was to boot gets errors for any used ring, and is not revived by migrating. `runs.rs` in `lab/acceptance` checks which runs may bring memory. |
| A guest gets errors if another has written while it was not connected. | The other process is not let in (`runs.rs`). |
| The list of version 8 is converted, or refused. | The list of version 9 is taken over, also in the middle of a completion. |

## Cost

The last completion of a batch makes two more stores, and reads a descriptor and usually two entries. Its effect on speed was not measured.

## A second reader's verdict

`given_memory.rs` compares every byte of a guest's memory, so it is stricter than the story. The trial `guests` now keeps a pattern behind the used ring through crashes and migrations too (P137).
The first replacement in the table is **not** as strict. The old mark stopped a fenced guest's memory by itself, whereas the new check covers only a run that began as a boot. A successor that is made with no `--from` is let through, which is review 960.
