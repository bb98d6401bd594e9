# An owner that crashed under version 9 takes its standby's damage

Date: 2027-01-09. Status: fixed. Found by a review of the known issues.

After a power cut, an owner reads its last writes back from its standby. Since protocol version 10 [it takes only the bytes that were written](review-1191-a-tail-was-taken-in-whole-blocks.md). The files of version 9 list only blocks,
and have no checksums. So a host that crashed under that version and is upgraded before its next start takes whole blocks, with any damage in them. `upgrades/owner_from_version_9_takes_a_standbys_damage.py` shows that, and its control passes.

Keeping the owner's block would trade this loss for another. The same files result if the guest had written and flushed the whole block, and the owner's device was then reverted. Only an operator could choose between the two.

By reading, today's files fall back on blocks in one case too. Recovery indexes a batch of the write buffer and its bytes with two syncs, and the agent may die between them. That was not reproduced.

## The fix

The index said nothing both of a batch of whole blocks and of one whose bytes were unknown. Recovery now lists the bytes of every interrupted batch, so silence means unknown. It writes a batch of the
write buffer and its bytes with one sync, which closes the window. `Volume::put_back` refuses to change a block of an unknown batch, so no caller can. Equal blocks pass, so the owner waits only if
the standby really differs. Its alert then says to save the standby with `disk recover`, and to remove it.

The story now follows that advice, and then expects the owner's sector. `an_owner_takes_back_only_the_sectors_that_its_logs_know_to_have_been_written` in `lab/formats` checks stored copies of
format 4 and fresh ones. In 1,500 seeds of each random simulation, no recovery of today's files met an unknown batch.

It costs one more sync of the index in a recovery that finds only whole blocks. An owner that 7fea7fea had recovered, and that has not been written since, has unknown batches too, and is treated alike.
