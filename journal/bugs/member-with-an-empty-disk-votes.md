# A member of etcd with an empty disk voted

**Found by** a model, testing the operator's tools. b108e9c6 has it.

**How it showed.** One member lagged, the second was cut off, and the third came back without its data. The first and the third elected a leader, and a confirmed change was lost (P7).

**Cause.** The guard started a member without a log at once, in the belief that etcd refuses one that has lost its log. etcd checks that only with `--initial-cluster-state new`, and the unit changes that to `existing` after the first start.

**Fix.** With that setting and no log, the guard asks the other members for their lists. It starts etcd only if one answers and none has the member's address for clients, which a member publishes at its first start. Waiting for a quorum of the others was rejected, because a second member that has just been added is needed for that quorum.

**Test.** `lab/defects/registry/member_with_an_empty_disk_votes.py`.
