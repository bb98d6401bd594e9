# A loss that the failing device could not record

Date: 2027-01-04. Status: in force.

## The problem

A torture run (seed 1801929464, with TLS, on ext4) reported `HiddenLoss`. The checker was right. Times are seconds into the run.

| time | event |
| --- | --- |
| 196.98 | A `follow/` connection's write is acknowledged by the owner. |
| 197.03 | The owner's device starts to reject writes to 18 files. The connection's flush fails. |
| 197.06 | The agent closes the copy, fails to store its state, and fails to open it again. |
| 197.85 | The device has recovered and the copy serves under a new epoch. It admits no loss, and no guest is dropped. |
| 197.88 | A flush on the same connection succeeds. Reads still show the write, from the page cache. |
| 199.04 | The owner loses power. The sector is later read with its older data. |

After a failed sync, Linux marks the pages clean and never writes them. A copy therefore stores `Cache::Lost` in its state file. The
next opening then evicts the image's pages and admits the loss, which drops the guests. But the state file is on the same failing
device. When its sync failed too, the only record of the loss was a clean page in the cache, which could vanish in two ways:

- The kernel could evict the page. The device still held `Cache::Held`, with the identity of the present mount.
- Any later update started from the last durable state, and so wrote `Cache::Held` over the page. The agent raises a copy's position
  before each report, tries again after a failure, and can do so just after the copy was closed.

The logs do not show which happened. The second is likelier, because the rig evicts pages only during faults of reading. The
simulation shows both. A real cluster showed the first at the first try, with the same log lines as the torture run. Without the
eviction it admitted the loss in three runs of three, so the second needs a narrow race.

The missing rule is that **the record of a failed sync must not depend on another sync**.

## Options

1. Remember the failure in the agent's memory. That is lost when an operator restarts the agent, which is likely on a failing host.
2. Stop the agent. The next process would know no more than this one stored.
3. Treat every unclean close as a loss. Every `kill -9` would then drop the guests, although it loses nothing.
4. Create an empty file, `lost-writes`, when `Cache::Lost` cannot be stored. A name needs no data block and no sync. It lasts until
   the file system is unmounted, and an unmount changes the cache's identity, which counts as a loss anyway.

We chose the fourth. It costs one lookup when a copy is opened and nothing for a guest's write, and it changes no stored format. The
next opening removes the file only after `Cache::Lost` is durable. In addition, once a store has failed, every later store says
`Cache::Lost`, so that none can overwrite the loss.

The same mistake was in `Volume::lost_writes`, which a standby consults when it is promoted. It looked only at the durable state, so
a copy that was still open denied a loss that it had failed to store. It now also looks at the failure in memory.

## Wrong guesses, and why the simulation missed it

The report names a power cut at 196.79. That was of another host, and is merely the first fault that could have excused the loss. A
promotion had also just ended, and had no part in it.

The simulation failed one operation at a time, so the store that followed a failed sync always succeeded. `Disk::fail_syncs` now fails
them all. Three stories use it, and `failing_devices.rs` in the acceptance tests does the same on ext4. The random simulation does not.

## What remains

A kill between the failed sync and the creation of the file still hides the loss. So can a file system that refuses to create the
file and yet recovers without being mounted again, if the state file's page is evicted meanwhile.
