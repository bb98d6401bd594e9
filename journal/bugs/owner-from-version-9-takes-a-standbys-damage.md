# An owner that crashed under version 9 takes its standby's damage

Date: 2027-01-09. Status: open, and no fix was built. Found by a review of the known issues.

After a power cut, an owner reads its last writes back from its standby. Since protocol version 10 [it takes only the bytes that were written](review-1191-a-tail-was-taken-in-whole-blocks.md). The files of version 9 list only blocks,
and have no checksums. So a host that crashed under that version and is upgraded before its next start takes whole blocks, with any damage in them. `mirror/owner_from_version_9_takes_a_standbys_damage.py` shows that, and its control passes.

Keeping the owner's block would trade this loss for another. The same files result if the guest had written and flushed the whole block, and the owner's device was then reverted. Only an operator could choose between the two.

By reading, today's files fall back on blocks in one case too. Recovery indexes a batch of the write buffer and its bytes with two syncs, and the agent may die between them. That was not reproduced.
