# Suspicions about files, images and guests' rings

Date: 2027-01-06. All came from reading 7da652d4. "Not reached" means that nobody has reproduced the case or ruled it out.

| suspicion | verdict |
| --- | --- |
| Two power cuts bring back an older value of a small file than one that was relied on. | Reproduced in the simulation, and fixed. See below. |
| `disk import` does not see a writer that takes no locks. | Reproduced. It is fixed for local files as [review 302](bugs/review-302-import-beside-an-unseen-writer.md), and open for network file systems as review 303. |
| `disk resize` skips a standby that is down, which then cannot grow. | It still does. The harm was that such a standby could not be recovered, which [upgrades 5](bugs/upgrades-5-standby-that-could-not-grow.md) has fixed. |
| A former owner that loses power just after a promotion becomes a standby with any subset of its unflushed sectors. | It does, and by reading that breaks no promise. It is what a power cut at the handoff would have left, and `point_after_restart` then claims no position beyond the start of the epoch. |
| A client that closes its sending side while the server has no room loses its unread requests. | It does ([hang-ups.md](hang-ups.md)). None of them was acknowledged, so nothing is lost. |
| A vhost-user server is killed between a store and the logging of its page, during a migration. | It does no harm under QEMU 7.2 or 10.0, which send the used ring again by themselves. See below. |
| A mounted ZFS dataset is rolled back by unflushed writes alone. | **Not reached.** It could not be run, because the test machine's kernel has no ZFS and no modules. `zfs-fuse` was not tried, since the agent would not recognize it as ZFS. docs/reboots.md lists the case. |
| A stream that looks up the extents of a hung import, or spills a catch-up, holds up the streams on its thread. A receiver's last error is lost. | Not reached. These would cost time or a message, and no data. |

## Two power cuts in one small file

A `Slot` holds its value twice, and a value above one sector is written to the first copy before the second. A power cut between the two left the first new and the second old. `Slot::open` returned the new value, and repaired
only a copy that was damaged. If another power cut tore the first copy in the next store, the old value came back.

The attachments were no longer exposed, because they have been written again at each opening since [suspicions 18](bugs/suspicions-18-fence-confirmed-from-page-cache.md). A standby's pins and the list of unreadable blocks still were.
`Slot::open` now repairs an older copy too, which costs one write and one sync after such a power cut. `a_large_value_that_was_read_after_a_power_cut_survives_another` in `lab/simulation/tests/failed_storage.rs` was seen to
fail without that. It has no story on the real binary.

## A store that is not logged

A server that starts before the migration ends marks the whole used ring as dirty, so the case needs the agent to stay dead until then. Every store but the one to the used index is invisible to the driver, and a destination that
lacks it sees a server that died one store earlier, which it recovers from. If the lost store is the used index, the guest may have collected a completion that the destination does not know of, and that request would run again.

No order of the two steps closes this, because QEMU can clear a mark and send the page between an earlier mark and the store. The kill must fall within a few instructions.

**QEMU closes it.** Whenever it stops a device's queues, it marks their used rings as dirty, whether or not the server is there. That comes before a migration's last pass.
This was tried in session 4 with the real agent, and a guest whose firmware had set the disk up. A slow migration first sent the used ring's page and a control page. One byte of each was then changed through the
guest's memory file, which is a store that nobody logs. The agent was killed and stayed dead, and the migration was let finish, either at once or 3 s later.

| the destination has the changed byte of | 3 s after the store, before the kill | after the migration |
| --- | --- | --- |
| the used ring | no | **yes** |
| the control page | no | no |

QEMU 7.2.22 and 10.0.2 both gave this result, with both delays. A store outside the used ring belongs to a request that has not been completed, and the destination runs that again. Other hypervisors were not tried.

## Data that was appended to an imported file

A tester saw such data appear after `disk resize`, where P67 promises zeroes. This was left as it is. P65 promises that an imported disk has its file's contents, and only whoever
owns the file can put data there. Zeroing it would destroy that data, and after a rollback of the copy's other files it could be a guest's flushed writes. docs/disks.md now says so.
