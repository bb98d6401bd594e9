# A restore served another cluster's disk of the same name

Date: 2027-01-10. Found by a model, testing the operator's tools. Status: fixed where the disks' backups overlap in time.

**How it showed.** Two clusters pushed a disk `db` to one archive. A restore exited 0 with the other cluster's data, and one service took the other's points for its own.

**Cause.** A series goes by name, and a cluster has no identity that outlasts its registry.

**Fix.** A point counts as fresh only for disks of its own ids. A restore reads the points since its disk was made. A limit of 64 failed beside a cluster that pushes far more often. If one is of a namesake that existed at the same time, which no one cluster allows, it names both points and asks for one.
Refusing the push was rejected, since that can stop the backups of the cluster that was there first. So was the authority's fingerprint as an identity: after a restore into a new cluster, the right disk has another one.

**What is left.** A namesake that is made after the first disk's last backup looks just like a disk that was deleted and made anew, or restored elsewhere. The story shows that with `later`.

**Test and cost.** The story. A restore reads as many points as `archive list` does for that disk. It also asks if a VM's label has passed to wholly other disks, since two VMs of one name look the same.
