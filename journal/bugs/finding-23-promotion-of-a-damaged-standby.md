# An evacuation handed a sound disk to a damaged standby

Date: 2027-01-08. Finding: finding 23. Status: fixed.

## How it showed

One bit of a sync standby flipped on its drive. The owner's host was evacuated, and the guest then read the flipped bit. The next standby was seeded from the new owner, and the
sound image was dropped, so `disk verify` passed and no alert fired.

## Cause

A promotion sends only what the standby lacks. All other blocks may have lain on its drive since the last scrub, which is up to 30 days ago, and images have no checksums.

## The options

Only the last was built.

| option | for it | against it |
| --- | --- | --- |
| Never promote in an evacuation. | It is the least code. | It gives up the standbys' links. A return, `vm move` and `move start` would still promote. |
| The source compares before it calls the stream caught up. | A new leader costs nothing. | An agent of version 9 would hand over unchecked, and the leader could only refuse all its promotions. |
| The move is held until it has been compared. | The move looks as it did. | `move complete` ends the same hold. A second flag would stop a controller of version 9. |
| Compare afterwards, while the old image is the standby. | The disk leaves at once. | The guest may already have read the bad block. |
| **The promotion stays queued until the leader has had it compared.** | Agents of version 9 have the task, since it is `disk verify`. Nothing new is stored. | A new leader begins the comparison again. |

## Fix

`moves/comparison.rs` admits a promotion, whoever has ordered it. The planner treats a queued promotion as under way, because it needs no link. My first plan left it among the
queued moves, whose destinations are chosen anew in each round, so a comparison that was nearly done could have been given up for a copy.

A difference is stored as `disk verify` stores it, which fails the move and raises `copy_differs`. Nobody knows which copy is right, so both stay. An evacuation then copies the owner to another host.
A return is blocked, and `vm move` and `move start` fail. A held `move start` stays queued until the standby is repaired.

A comparison that fails is tried again, and the disk is listed as blocked meanwhile. A queued promotion counts the silence of the standby's stream, so `--give-up`, `move_stuck` and the choice of another host work as before.
If the owner has bad sectors and all else is equal, the promotion goes ahead, because the standby has the only copy of those blocks.

At first a return that had sent its standby ahead compared it again, and so read the disk twice. `a_protected_disk_and_its_standby_end_where_they_began` caught that: 411,890 bytes were sent where it allows 391,376.
The leader now remembers which return a standby was seeded for, and admits that return's promotion at once. A new leader has forgotten, and compares.

## Where else old bytes become the disk

| case | what checks them |
| --- | --- |
| A move or a new standby takes over a stale copy. | Its stream compares every block by hash, as before. |
| A former owner has become the standby. | It is compared before it is promoted again. |
| A rebuild or a failover has no owner. | Nothing can. A standby that is known to differ is refused. |
| `standby promote` or `failover` finds the owner alive. | Nothing does. They are the way off a drive that hangs, and take the disk alone after 4 s. The old image becomes the standby, so `disk verify` still finds a difference. |
| A held or prepared move waits for days. | Nothing does, unless an operator runs `disk verify`. Reading it all at the start would undo the preparation. Checksums will cover this. |

## Cost

These are three runs of `disk verify`, which is the same task, on the release build of 14f354d1. The disk had 1 GiB of random data on tmpfs, and the hosts were processes on one machine with a load of about 10.

| | seconds |
| --- | --- |
| comparing with a sync standby | 1.08 to 1.20 |
| comparing with an async standby | 1.09 to 1.22 |
| copying the same disk over loopback, two runs | 0.77 and 1.36 |

With a guest that asked for 3,000 random writes a second, and the machine at a load of 50, 512 MiB took 1.29 to 1.42 s with a sync standby and 0.87 to 1.08 s with an async one. No whole evacuation was timed.

So an idle disk's promotion waits about a second for each GB, or 35 minutes for a full disk of 2 TiB, and both drives read the whole disk. An owner compares up to 16 disks at once, so its drive is the limit for a whole host.
The link carries only hashes. On a link of 25 Gb/s one disk alone would be copied sooner than it is compared. The planner does not weigh that, because it knows no drive's rate, and checksums are to end the comparison.
A leader of version 9 does not admit an operator's queued promotion, which then waits for a newer leader.

## Test

`comparisons.rs` in the controller's API tests, and `an_evacuation_does_not_hand_a_disk_to_a_damaged_standby` in the acceptance tests.
All the API tests but that of the bad sector failed without the fix.
In one run by hand, a new controller evacuated two disks from agents of 14f354d1. The sound standby was promoted, and the disk with the damaged one was copied.

| old check | new check |
| --- | --- |
| Torture: no move may fail, and only an operator's verification under failing reads may leave a standby that cannot be promoted. | The comparison counts as such a verification. A move may fail only with its finding, and only if reads had just been made to fail on that destination. |

A second reader found that check strict enough, but it would have reported three kinds of right behaviour. The first two were seen on real processes outside torture, and the third is from reading. 153 such faults in torture met none.

| right behaviour | what torture does now |
| --- | --- |
| A standby whose file system has shut down cannot be read either, and so differs. | Failing writes on the destination excuse the finding, as failing reads do. |
| A held `move start` whose standby could not be read stays queued, which counted as stuck. | If that host has had such a fault, the operator runs `disk verify`, which must find no difference. The move must then end in time. |
| A move that is held or was just aborted leaves its finding without failing. | Any move to the standby that may have met the fault excuses a refused promotion, until a verification succeeds. |
