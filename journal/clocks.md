# Lag without a wall clock

Date: 2027-01-04. Status: in force.

## The problem

Lag is promised to be an upper bound. The owner measures it on its monotonic clock, and the leader ages that figure on its own. A new
leader that could not reach the owner had no figure, so it subtracted the date on the standby's point, which comes from the owner's
wall clock, from its own wall clock. With the owner's clock 10 minutes ahead and the owner paused for 5 s, it showed a lag of 0.0.
The same subtraction was made in three more places: by an owner that found its standby rolled back, for a standby with no point (the
disk's age, from the date in its id), and for the age that `disk recover` reports.

## The options

| option | what a new leader shows when the owner is out of reach | cost |
| --- | --- | --- |
| Take the larger of the wall-clock estimate and the leader's time in office | too little whenever a clock is wrong: 5 s where 12 s is true | none, but it is not a bound |
| Always say "unknown" | a true bound that is of no use, just when an operator must decide whether to recover | none |
| Write each lag to the registry | nothing: the time between two leaders can only be measured with a wall clock | 5,000 entries, rewritten all the time |
| The standby notes when each point arrives | too little: a point may have spent any time in a socket | none, but it is not a bound |
| The standby bounds each point by a round trip on the stream | a bound, also when no controller was running | a new field in every point, and state for every frame in flight |
| **The leader gives its figure to the standby's host, which ages it and repeats it** | a bound, counted from the last moment at which a leader heard the owner | one small map entry for each standby, in reports and receipts |

The last was chosen, with "unknown" behind it. It needs no change to the data path, and it reuses the rule by which a figure is dropped
when its standby turns out to have been rolled back. The host counts from when it *sent* its report, so a delayed receipt only makes the
bound looser. The leader uses a repeated figure only when it has none from the owner, so a standby's host cannot talk its lag down.

The bound is loose by as long as the owner outlived the last leader. It is lost when the standby's agent restarts too. The lag is then
unknown. The API promises a number, so that is shown as 10^9 s with `lag_is_known: false`, and the alert fires. Zero or `null` would
have passed a script's test of `lag_seconds < 5`.

A standby that is seeding for the first time shows how long it has been seeding. Its disk's age would be a bound if clocks could be
trusted, but operators read it as a fault. It has no point, so nothing can be recovered from it on the strength of that number.

## What the first design missed

- A standby can report its first point before its owner reports the first figure. The wall clock used to hide that gap, and without it
  every new standby would have raised an alert for a moment. It now stays `seeding` until the figure comes, for 5 s at most.
- An owner that finds a rollback now reports no figure at all. If the standby's own host was silent, the leader would have kept the
  old figure. So a figure must also agree with what the standby last told its owner.
- A new leader assumed that a silent standby had a point, and so showed `behind` for one that never had. The registry now learns of a
  first point within half a second, instead of within 120 s, and a standby counts as seeded only on evidence.

## Every other use of a wall clock

| use | effect of a wrong or jumping clock | what was done |
| --- | --- | --- |
| the age that `disk recover` reports | too young by the error | it is now the measured lag, or absent; a stale copy shows only its date |
| the end time of alerts pushed to an Alertmanager | with a controller over 90 s slow, every alert arrived already resolved | the times are taken from the Alertmanager's `Date` header |
| an evacuation's latest move of a disk, chosen by start time | after a step back, a failed move hid the later one, and an operator's abort could be overlooked | the start time is made to rise |
| the wait for a finished move's last report | skipped or prolonged | it uses the leader's monotonic clock |
| give-up, host liveness, promotion timeouts | none: all are monotonic | nothing |
| retention of stale and abandoned copies, history and tombstones | they go early or late by the size of the jump. A copy that goes early has no write that the owner lacks, and costs a resend | nothing: these periods must span restarts, which only a wall clock does |
| the rank of operators' moves | two moves may take the link in the other order | nothing |
| the registry's generation number | none: it is always above the last one that is known | nothing |
| certificates | they are dated an hour back, so minutes do no harm. Revocation has its own entry in `docs/security.md` | nothing |
| `since`, `at`, `started_at` and `ended_at` | wrong labels | durations made from them are not shown as negative |

Linux's monotonic clock stops while a machine is suspended. Lag [now includes such time](bugs/history-10-lag-after-suspension.md).
