# Replacing lost standbys, and scrubbing

Date: 2027-01-05. Status: in force.

## Replacing a standby

After a failover, every promoted disk has its standby on the dead host, and so has none. Nobody was told to act on that until the host was removed.

| option | why not, or why |
| --- | --- |
| Remove the standby, and add another | The removal discards the old copy. If the owner dies during the hours of seeding, the only recovery point is deleted when its host returns. |
| Seed a replacement, as an evacuation does (kept) | The old standby is retired only once the new one has caught up with a live owner. The model of roll calls covered these changes already. |

The record does not say why a replacement exists. We considered a field for that, so that only a replacement which mending had started would be given up when the old standby returns. But the rule
"the standby has caught up, and nothing wants it off its host" needs no field, and so no new version of the record.

The delay counts only while the owner serves. After a site's power failure, a standby's host that boots two minutes after its owner's has then been away for two minutes, and not for the whole outage.
The default of 15 minutes is a judgement of a slow server's reboot. Ceph waits 10 minutes before it rebalances.

A removed host's standby leaves only a note in the registry, which now includes its mode. If a restored registry has forgotten the mode, nothing is added. An asynchronous standby in place of a sync one would end the alert and
silently weaken the protection.

## Scrubbing

A disk of 2 TB takes 28 hours at 20 MB/s. `disk verify` was one command to one stream, which started over at any reconnection, and kept a second verification waiting.

| option | why not, or why |
| --- | --- |
| Pace the existing verification inside the stream | It would rarely finish, and an operator's `disk verify` would wait a day behind it. |
| The owner schedules its own scrubs, and stores its place | Only the controller can keep many owners from reading one standby's host at once. The place would also have to travel with every move. |
| The leader orders slices of five minutes, and stores where each has ended (kept) | It costs the registry seven writes a second at 2,000 hosts. The agent makes a slice of parts of 8 MiB with pauses between them, so the stream knows nothing of rates. |

A scrub never clears a finding, because a slice sees only a part of the disk.

## What a repair keeps

| option | why not, or why |
| --- | --- |
| Keep the whole standby, and seed a new one | It takes 2 TB and hours without protection, to save one block. |
| The owner fetches the blocks | It needs data to flow against the stream. |
| The standby copies each differing block before it reports the difference (kept) | The owner marks a block dirty only on that report, so the copy is durable before anything can overwrite the block. |

The copy is a sparse raw file and a list of ranges in plain text. A log of our own format would have needed a command to read it.
