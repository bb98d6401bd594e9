# The cost of the models, and a model of the attachment fence

Date: 2027-01-04. Status: in force.

## The problem

Once the ownership model drove the whole `CopyMachine`, its search of a witnessed rollback during a
promotion had 2,391,817 states and took 109 s on a loaded machine. The race between a rebuilding and
a promotion took several minutes. The whole test suite must fit two cores.

The first guess was that cloning records cost the most. A profile showed otherwise: cloning records
took about 5% of the time, copying memory took 17%, and hashing the four agents took 13%.

## Options

| option | result |
| --- | --- |
| Lower the bounds on crashes or epochs | Rejected without trying, because it weakens the check. |
| Check recovery only in some states | Rejected. It runs once for each state, and each state has many successors. |
| Share unchanged agents between states, and remember their hashes | Chosen. |
| Remember what a copy may hear from the record's versions, and drop versions with equal outcomes | Chosen. |
| Merge states that differ in nothing that matters | Chosen, in the three ways below. |

1. Swaps in flight may land in any order, so their list is kept sorted.
2. A swap that is already refused for good when it is sent is forgotten at once, and not only when
   another swap lands.
3. A destination's refusal differs from a timeout only in the reason that is reported. So it is not
   tried while the epoch is unchanged. `crates/ownership/tests/machine.rs` covers the reasons.

The changes were measured together, so the share of each is not known. The search above now has
995,046 states and takes 20 s. No bound changed, and every flawed variant is still found.

| story | states | seconds |
| --- | --- | --- |
| a move, with an abort | 69,749 | 1.0 |
| a held move, redirected, with repeated orders | 22,311 | 0.3 |
| there and back | 35,512 | 0.6 |
| a sync standby promoted, by handoff or seizure | 128,020 | 3.6 |
| the same, with an abort and the standby's removal | 187,453 | 4.5 |
| a rebuilding, with a crash and the standby's removal | 97,783 | 2.5 |
| a rebuilding that races with a promotion | 815,554 | 23 |
| a move, then promotion of an async standby | 99,122 | 1.3 |
| a move, then promotion of a sync standby | 164,162 | 4.4 |
| a move, with a witnessed rollback | 42,247 | 0.3 |
| a promotion, with a witnessed rollback | 995,046 | 20 |
| a move, with an unwitnessed rollback | 43,160 | with the next |
| a promotion, with an unwitnessed rollback | 1,012,554 | 21 |

## What a later audit found

The three ways of merging states, the shared hashes and the cache's key were checked again by
reading, and are sound. Forgetting a refused compare-and-swap relies on the record's epoch never
falling, so it would be wrong in a model that restores the registry. Three other shortcuts hid
behaviour:

- A handoff's preparation took no time in every search with a sync standby. It now takes any time in
  the promotion by handoff or failover, which has 172,727 states instead of 128,020.
- The owner's check of its controller and the standby's inspection always succeeded at once. A
  comment claimed that no input can arrive during an inspection, but one can arrive before its
  result. A new search makes both of them steps of their own that may also fail. It has 406,588
  states. The other searches still finish them at once, so no search combines them with a rollback.
- A record that changed a machine's state without any effect was never delivered. It now is. No count
  of the searches without a rollback or a racing promotion changed, so this hid nothing in them.

None of these found a fault. One fault was found by reading, and needs a restored registry, which the
model lacks. A source that gave up a handoff while another claim was pending never asked for the disk
back if that claim was refused with the old epoch. The handoff now repeats `HandoffAbandoned` until the
ownership machine accepts it, and `crates/ownership/tests/machine.rs` has the regression test.

## The attachment fence

`crates/ownership/tests/model/fence/` drives the shipped `GuestFence` and `Record::apply`. Records,
stores, writes and takeovers may all be late, the owner changes once, and it may crash once. No write
lands after its guest's fence was confirmed, or after a write of its guest's successor. Two flawed
variants are found: a fence that ignores writes in progress, and a new owner that opens before it has
learned the fences.

It is a model of its own, because adding it to the ownership model would multiply the two sets of
states. The first version kept both copies. It had 471,797 states for a migration and a forced
attachment, and did not finish two migrations in 35 s. A replica's steps affect nothing else until it
wins, so they are now taken between its win and its opening. The two stories have 33,205 and 175,365
states. A move and a promotion give the same numbers, because a write that a promotion cuts off leaves
no more trace than one that was never admitted.

[second-boots](second-boots.md) adds two stories with reads. This model has no detach and no restored registry. The loop that stores and enforces a list
is written again in the model, and is not the agent's own.
