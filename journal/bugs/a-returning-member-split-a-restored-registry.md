# A returning member of etcd split a restored registry

Date: 2027-01-09. Status: fixed. Found by independent testing of recovery.

The registry was restored while one of its three machines was down. When that booted, its old member joined the new etcd with the old contents, and no controller could lead.

The manual's steps made an etcd with the old cluster's id, so neither etcd nor its guard could tell the two apart. They now set a new `ETCD_INITIAL_CLUSTER_TOKEN`.
etcd then refuses the old member, and `registry_unhealthy` names it. A script that follows the old steps still has the defect, because `registry restore` does not check the id.

The story `returning_member_splits_a_restored_registry.py` follows the manual, and is the only test.
