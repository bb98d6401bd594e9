# A check from outside that is kept, and aims its faults

Date: 2027-01-05. Status: in force.

## The problem

[The first check from outside](first-outside-check.md) was not in the repository, so it could not be repeated, and its faults were mostly random.
Since then Tidewater has gained a new data path, prepared evacuations, returns, failovers, backups and common points. Torture covers those, but its authors
had read the code. Its check of `host wait --safe` also tested little, because its guests keep connecting to every host.

## Options

| choice | options | why |
| --- | --- | --- |
| the client | torture's own, libnbd's Python binding, or libnbd from Rust | Torture's client would share its mistakes. From Rust the check can use the rig's faults. libnbd is loaded at run time, so the workspace builds without it. |
| the faults | one random mix, or a drill for each group of claims | In a drill the operator knows what should happen, so it can demand that a promotion succeeds or that a host can be powered off. The checker then needs few excuses. |
| the checker | a model of each feature, or one rule for all reads | One rule: a sector must not be older than any write that was due. Live reads, points, backups and templates differ only in which writes are due. |

## What the mutants taught

The first drills passed at once, which showed little. Builds with flaws from `lab/mutants` showed where they were blind.

- A failover did not expose `no-guest-fence`. A drill that forces an attachment while the old guest's host hears no controller exposed it in every round.
- A guest's next flush on a new owner hides a missing sync, so guests now stop flushing during half of the faults. That did not expose `no-destination-sync`.
- Backups and copies were drills of their own at first, and gave 31 images in four minutes. They now run beside the other drills, and meet all their faults.

[The results](../docs/outside-check.md#the-check-can-fail) list the flaws that still pass.

## Where the check itself was wrong

- It expected `disk detach` to succeed while its own unattached guests used the disk through that host. The manual says that this is refused. Those guests now leave first.
- It called `seeding` a breach after a promotion over a dead owner, in a drill that promotes only now and then. That owner's copy must be seeded. A first correction excused everything from a
  promotion to the next recovery, which a second reader found too wide. The excuse now covers only the former owner, and only until its first point. The drills of promotions and failovers,
  which had been exempt as a whole, are held to the same rule.
- That stricter rule then failed a run of `failovers`. One disk of a protected VM was shown as `seeding` for 50 ms during the failover, just before its own promotion.
  [The manual](../docs/protected-vms.md) says that a VM has no common point from its first disk's promotion on, so the rule was wrong. It now allows that, but only once a failover that goes on to succeed has promoted another of its disks.
