# A failover promoted half of a VM

**Found by** a model, testing failovers and the promises.

**How it showed.** A VM's disks were on two hosts of a rack that died, and only one could be promoted. `failover --rack` promoted that one, which cost a protected VM its common point.

**Cause.** Each host's order decided alone, and let any disk of another owner pass.

**Fix.** One decision covers all of a VM's disks and all the lost hosts, and their groups pass each stage in one transaction. A disk on a dead host that has not been given up, or whose copy is lost, is an obstacle. [The design](../one-decision.md) has the options.

**Test.** `each_vm_goes_whole_or_not_at_all_as_the_dry_run_has_said`, and the other generated clusters in `lost_hosts.rs`. The story `old_failover_blocks_the_next_one.py` began with such a partial promotion. It now reaches its waiting failover through a guest whose disk is on the second dead host.

**Cost.** `failover --host` refuses a VM with a disk on another dead host, until that one is failed over too.
