# When a guest on a plain export must show that it is alive

Date: 2027-01-09.

## The problem

A [dead guest's write](hang-ups.md) must not land after another connection's first request. Only the owner sees the connections of all hosts, so a guest was probed on every new route. NBD has bytes for three probes between two replies.
So a write that outlasted four routes [was cut off](bugs/follow-guest-is-cut-off-by-handoffs.md), although no other guest existed.

## Options

Only the last was built. The others were judged from the code.

| option | verdict |
| --- | --- |
| Send more of the reply's header early | That gives five or six probes, and only makes the case rarer. |
| Make a handoff wait for a write that is being sent again | A slow guest would hold up an evacuation, and a link that breaks would still use probes up. |
| Ask each former owner whether it had a newcomer | A guest's host may never learn of an owner that came and went. |
| Put the order of connections into the cutover message | It is exact, but the mirror would have to know of guests. |
| **Keep a stamp that each newcomer changes, and send it beside the cutover** | A stamp that is late or lost costs one probe, so neither a handoff nor a promise depends on it. |

## The rule

`ownership/newcomers.rs` has it. After it has opened a session, a guest's host asks the owner for its stamp, and probes only if that differs from the last route's. Later newcomers make the session refuse writes, as before.
A guest that any owner has served is no newcomer to the next one. Otherwise two guests would probe each other at every handoff.

The model in `ownership/tests/model/newcomers.rs` has handoffs, aborts, failovers, restarts and late stamps. It shows that no dead guest's write lands, and that handoffs cost no probe.

## Cost and remainder

Each route of a guest on a plain export takes a second short connection, and so does each handoff of its disk. Attachments pay nothing. Agents of version 10 are not asked, so their guests are probed as before.

A command still gets only three probes. One whose steps are forwarded singly, as those of `NO_HOLE` are, is cut off if four connections begin on other hosts while it runs. The story `slow_write_is_cut_off_by_handoffs.py readers` shows that, and is open.
Sending such a command to the owner whole would end it, but each handoff would then start it over. That was not built.
