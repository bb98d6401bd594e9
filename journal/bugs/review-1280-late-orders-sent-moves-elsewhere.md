# Late orders sent moves elsewhere

Date: 2027-01-08. Finding: review 1280. Status: fixed.

A starved run of `lab/fleet` with light agents had counted 11 broken promises, whose text was lost. Light agents have no guests, so the only breach that this trial can count is a move that starts over.
A run of 200 light agents, whose process was stopped for three quarters of the time, counted one. That move was redirected 14 s after its admission, and its source had never reported it.

A move counts as silent if its source does not report it. The planner held that silence against the destination, provided that the source was up. But orders and reports travel apart, and orders also wait for the
registry. So an overloaded controller gave itself and three hosts more to do, every 10 s. No data was at risk.

The planner now gives a destination up only for a silence that the source has reported, and `move show` names the source otherwise. The move's `--give-up` time runs as before.
The test is `a_move_that_its_source_has_not_begun_keeps_its_destination`. The story holds back the orders of a real agent.

A destination whose own orders are 10 s late still loses its move. From the source, that cannot be told from one that hangs.
