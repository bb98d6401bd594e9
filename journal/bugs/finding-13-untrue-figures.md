# Dry runs, estimates and counts of bytes were untrue

Date: 2027-01-08. Findings: finding 13, 17, 18 and 29. Status: fixed.

## Cause and fix

Each figure put a guess in the place of something that was not known. Now it is true, is marked as a bound, or is left out. The rows without a finding came from reading the other places that show such figures.

| what was shown | why | what is shown now |
| --- | --- | --- |
| A dry run passed, and the evacuation never ended (13). | It forgot the standby that a promotion leaves behind. | That standby is placed too, and is blocked if it has no room. The real order is still accepted, since it gets the disks off the host. |
| A second's work was to take ten days (17). | The link's rate was taken from a stream's heartbeats. | A rate counts only after what is left has fallen through two intervals. |
| A move's time left came from its bytes on the wire. | Those are mostly hashes if the destination has an old copy. | It comes from how fast what is left falls. |
| A blocked return always had 2 s left (18). | The estimate ignored obstacles. | There is none while anything is blocked, paused or out of contact, or if only machines are left. |
| An estimate ignored `move limit`, and counted a new standby after a return's promotion. | | It includes the limit and the comparison before a promotion, and no such standby. |
| A new standby counted as nothing sent (29). | Only moves were counted. | `bytes_seeded` has its data, and is stored when the evacuation ends. |
| The bytes sent fell when a move was tried again. | Only each disk's latest move was counted. | All are. |
| A disk whose owner had not reported had nothing left. | | It has at most its size left, and `is_unheard` says so. |

Agents of version 9 do not report what they have sent to a standby, so `bytes_seeded` is the data that the standby was given, and is kept apart from `bytes_sent`. Working it out after the end would have needed no stored field,
but it would have changed with each later write, move or deletion.

## Test

`figures.rs` in the controller's API tests, and the unit test of `fleet/pace.rs`. The API tests failed without the fix.

## Cost

A move has no estimate in its first two or three seconds. With `--uplink`, an evacuation's estimate still assumes that the drives keep up with the link. A dry run places copies as the first round would, so disks that grow can still run out of room later.
