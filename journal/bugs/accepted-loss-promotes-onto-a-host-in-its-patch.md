# A failover gave a disk to a host in its patch

**Found by** a model, testing rollouts.

**How it showed.** `failover --accept-loss` and `disk force-start` made a host the owner while it was handed out. The patch then rebooted the disk's only copy under its guest.

**Cause.** Only a promotion from a live owner and the recoveries asked about patches.

**Fix.** Every failover, its dry run and `disk force-start` refuse such a host. Nor is a machine restarted there.

**Test.** Its stories.

**Cost.** The disk stays down until that host's patch is done.
