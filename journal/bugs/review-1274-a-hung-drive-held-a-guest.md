# A hung drive behind a live agent held a guest

Date: 2027-01-08. Finding: review 1274. Status: fixed.

An agent that [answered](../silent-hosts.md) earned its replica the long timeouts, whether its drive was busy or had hung.

| option | verdict |
| --- | --- |
| Shorten those timeouts | A large sync on a sound drive, or a slow registry, would cost a standby its guarantee or abort a handoff. |
| Read the drive's counters | Network file systems have none, and a frozen file system shows nothing in them. |
| **Have the replica make one small durable write, as the owner does** | Chosen. A busy drive answers that, and a hung one does not. |

The drive gets 150 ms more than the host, so it is given up after 0.75 s of silence, and at least 0.4 s after the owner's own drive has answered. All askers share one write, so a hung drive holds one thread.
A destination is given up in this way only once, because one that reaches another cutover is slow and not hung. The price is that a drive which stalls wholly for between 0.75 and 1.5 s now costs its standbys a catch-up.

The story is `drives/hung_drive_holds_a_guest.py`. These are its stalls, with a debug build on a busy machine of 32 cores.

| the drive is that of | before, s | now, s |
| --- | --- | --- |
| a destination at the cutover | 2.23 | 0.81, 0.79 |
| a sync standby | 1.55 | 0.86, 0.89 |

A drive that is very slow but answers still gets the long timeouts. At 6 requests a second one commit took 1.84 s, before that standby was found to limp.

## On a busy host

At a load of several hundred, guests behind a hung standby stalled for 1.5 to 2.2 s. The owner tried its own drive once, and if that write took 100 ms, it gave no verdict on the standby's for the rest of that silence,
which left the timeout of 1.5 s. It now tries its drive until a write is prompt, and counts the standby's time from there. A drive that is always that slow still excuses its standby.
`one_slow_write_of_the_owners_does_not_excuse_a_hung_drive_but_a_slow_drive_does` has the rule. That this was the cause of those very stalls is inferred from their length, and was not reproduced.
Time is also counted in ticks that a starved owner oversleeps, and the new epoch needs a controller, so an overloaded host can still exceed a second.

## A failed attempt for the drive that crawls

For one commit, only an answer of the standby's drive within 100 ms started its time over. The story with `crawling` still gave 1.46, 1.49 and 2.52 s. A write and its flush wait through several silences, and each
acknowledgement ends the doubt. The rule would also have given up a sound drive that its own guest saturates. So it was taken out. A fix must time the guest's whole wait, and tell a crawl from saturation within 0.75 s, for which
[the judge of limping](../limping-standbys.md) takes 6 s.
