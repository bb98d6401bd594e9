# What production systems taught us

Date: 2027-01-04. Status: in force.

From their documentation, source history and bug reports. Only QEMU was run here.

| system | what it showed | what Tidewater does |
| --- | --- | --- |
| QEMU's mirror | With 64 KiB bits, random writes never converge. Blocking each write on the target converges, and starves the guest behind bulk data. Its bitmaps don't outlive a crash, and its handoff has no epoch. | 4 KiB bits. The guest waits for a window, not for each write. An intent log. One swap on an epoch. |
| QEMU's bug history | Writes to holes were missed for years; partly covered chunks and racing zeroes each broke it. | A hole is looked at again after it is claimed. Only wholly covered blocks are cleaned. Each is a story in `lab/simulation`. |
| VMware ESX | It went from dirty passes to one pass that mirrors writes behind the cursor, and later to a bounded asynchronous buffer. | Both, for as long as they are free: [convergence.md](convergence.md). |
| DRBD | Passes that must halve, then mirroring. Its activity log is missed by nearly every uniform random write. Its target is inconsistent during any resync. | The same rule for passes. Exact intents: [tracking.md](tracking.md). Staged points: [standby.md](standby.md). |
| Ceph, Crucible | A lock is broken only after storage has fenced its holder, and activation needs a higher generation. | A standby fences before it seizes, and a gate opens only on a won swap: [handoff.md](handoff.md). |
| Nova, KubeVirt | They count jobs, not bytes, and their no-progress timeouts killed healthy moves. | Admission by measured rates. A move fails only for want of its peer. |
| Fly.io | Booting on a lazy clone makes the disk depend on two hosts until the copy ends. | Ownership passes only to a whole, durable copy. |

One thing that we took from none of them: every system above lets guests' writes reach the image concurrently, and then needs range
locks to order them against the copier. Here one committer applies them in batches, so the order exists already, and the boundary
between two batches is a ready-made point for a standby.
