# A paused leader missed the end of its term

Date: 2027-01-08. Finding: review 1350. Status: fixed.

The election tells the controller whether it leads through a channel that keeps only the latest value. A candidate that had lost used to sleep for 250 ms, in which the controller saw that.
Since the election has [a thread of its own](../busy-leader.md), it waits for a pulse instead, and after a pause one is due at once. So it could lose and win within milliseconds.

On a very busy machine, a controller missed 6 and then 8 of 25 such ends, and 14f354d1 none. It then kept the reports and the tasks of its earlier term, although another controller might have led in between.
No wrong answer was seen, because every write is conditional, and a leader notices its own pauses.

`Campaign::lost` now returns at any change, so it depends on no timing. The test is `the_end_of_a_term_is_noticed_although_the_next_has_begun`.
