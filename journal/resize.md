# Growing a disk

Date: 2027-01-04. Status: in force.

**The problem.** A copy's size was fixed when it was opened: the image, each peer's bitmap, a standby's
staging and its frozen readers all took it once. A disk must grow under a running guest, with its
standby keeping its point, through a crash of either host at any step.

**The choice.** The record's size changes in one swap, and each copy then grows by itself, between
streams: its files first, its stored size next. Only this way was built.

- The new blocks need no entry in the intent log. They lie past each peer's horizon, so they are owed as
  the end of a first pass is, and recovery already finds that from the stored size.
- A stream's first frame names the size, and a replica of another size refuses it. So the copies can
  grow in any order, and one that was down does so when it is back.
- A `follow/` connection is told the record's size, and uses no owner that is still smaller.
- A standby's old point, with zeroes added, is the grown disk before any write to its new part.

Two other ways were set aside unmeasured. Reopening the copy needs no new code in the volume, but ends
every connection to the host's own export and every frozen reader. A "grow" frame inside the stream would
keep a sync standby listed throughout, but adds a state to both ends for something that is rare.

**What it costs.** The stream is restarted, so a sync standby may drop out of sync for a moment, and
can't be promoted until it is listed again. Growing a 1 GiB disk that held 192 MiB to 2 TiB moved
221 kB over the owner's link, with the test's own polling and the agent's reports; a reboot of either
host moved 216 to 223 kB. A guest on NBD sees the new size only when it connects again.

**Telling a running guest.** A hypervisor on vhost-user-blk is sent a configuration change, but only once the owner has grown. The record grows
first, and a guest that was told then could write where there is no image yet. The message is repeated each time the device starts until the
hypervisor has read the size on that connection, which covers a resize while the agent was down. The `vhost` crate cannot send this message and
keeps the socket for it to itself, so the server takes a duplicate by peeking at the message that carries it. A test grows a Linux guest under QEMU 7.2,
and the same was run once under libvirt 11.3 with QEMU 10. There the guest logs its size again after each restart of the agent, which does no harm.

**There is no way back,** and ext4 allows no file of 16 TiB. A record that its owner can't follow would
leave every new connection waiting. So the controller first has the owner and the standby check the
size, by a seek that changes nothing. A standby that is down is not asked.

**What failed.**

- The first version refused to grow a disk whose standby had just died, since that still counted as up.
- The test of reboots found that an owner which stopped cleanly within 2.5 s of starting to track had
  its standby compared by hash (954 kB instead of 217 kB): the log had no record of a sync yet. Closing a
  copy now writes one. A crash in those 2.5 s still leads to a comparison; the standby keeps its point.

**Evidence.** The simulation has histories that grow the disk amid its other faults. Seeds 0 to 60,000
passed, and the test runs the first 1,000.
