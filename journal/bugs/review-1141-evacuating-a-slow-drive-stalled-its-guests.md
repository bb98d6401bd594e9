# Evacuating a very slow drive stalled its guests for seconds

Date: 2027-01-08. Finding: review 1141. Status: fixed.

Every queue of a move and of its log was bounded in bytes, at sizes that suit a sound drive. At 100 requests a second, those were up to 20 s of work.
[Evacuating a failing drive](../slow-source.md) has the causes, each step of the fix, and what is left.

The tests in `volume/drive_queue/rule.rs` and `volume/image/write_depth.rs`, and `while_staged_writes_are_late_one_is_admitted_for_every_two_that_land`, check the rules.

## Open again

On 2027-01-09 the story passed on 0f31c232 with a stall of 1.1 s, and failed twice on 17bd8a10, with 1.5 s and 1.3 s. [The log's receipts](erased-end-of-a-log-passes-for-torn.md) add a durable write to each flush, and are the likely cause.
They end a loss, so they stay.

## Closed again

On 2027-01-10 the story still failed in three of seven runs. [Two more steps](../slow-source.md#the-last-two-steps) made it pass in sixteen of sixteen. The story is unchanged.
