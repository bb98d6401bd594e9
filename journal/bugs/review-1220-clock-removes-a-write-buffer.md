# A jump of the clock removed a killed agent's write buffer

Date: 2027-01-08. Finding: review 1220. Status: fixed.

In the check from outside, a guest was disconnected after a plain kill of its disk's owner, whose log said that its write buffer was gone. Sixty more kills with a private `/dev/shm` lost nothing.
The machine was also running the tests of clocks, and nearly every buffer from before one moment had vanished.

An agent that starts marks the buffers whose directories it cannot see, and removes those that were marked five minutes before. It measured that by the wall clock, which breaks P10 and P172.
The loss was admitted, and no flushed write was at risk. It now uses the time since the boot, which is as long as `/dev/shm` lasts. The mark has changed too, so that no earlier build misreads it.

`an_orphan_ages_by_the_uptime_alone` checks the rule. Agents that share `/dev/shm` but not their mounts can still remove each other's buffers after five real minutes.
