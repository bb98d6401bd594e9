# Two controllers that move to new machines together found a second etcd, so that two leaders decide on the same disks

Date: 2027-01-10. Found by a model, testing that day's fixes. Status: fixed.

**How it showed.** Two of three controllers were moved by the manual's steps. They founded an empty etcd, and the cluster got two leaders.

**Cause.** Any name without a certificate was told to found etcd. The first fix only looked for an embedded store.

**Fix.** `token create` marks a controller that is not among the founders of this machine's etcd, and `join` then lets it only join. That needs the authority on a machine with a member, as `init` sets it up.

**Test.** The story.
