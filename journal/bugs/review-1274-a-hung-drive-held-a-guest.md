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

The story is `findings/hung_drive_holds_a_guest.py`. These are its stalls, with a debug build on a busy machine of 32 cores.

| the drive is that of | before, s | now, s |
| --- | --- | --- |
| a destination at the cutover | 2.23 | 0.81, 0.79 |
| a sync standby | 1.55 | 0.86, 0.89 |

A drive that is very slow but answers still gets the long timeouts. At 6 requests a second one commit took 1.84 s, before that standby was found to limp.
