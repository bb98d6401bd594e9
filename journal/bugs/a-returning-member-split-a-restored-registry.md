# A returning member of etcd split a restored registry

Date: 2027-01-09. Status: fixed. Found by independent testing of recovery.

The registry was restored while one of its three machines was down. When that booted, its old member joined the new etcd with the old contents, and no controller could lead.

The manual's steps made an etcd with the old cluster's id, so neither etcd nor its guard could tell the two apart. They now set a new `ETCD_INITIAL_CLUSTER_TOKEN`.
etcd then refuses the old member, and `registry_unhealthy` names it.

That left every script that follows the old steps with the defect. So the guards now store a random name in etcd, and beside their members' data. A guard whose peers have a quorum under another name does not start its member, then or later.
Having `registry restore` refuse an etcd with the old id was not chosen. It would stop those scripts in an emergency, and old backups have no id.

With the old steps, a member is still let in if it boots while the others are stopped, or if its guard has never run this version.

The story `returning_member_splits_a_restored_registry.py` follows the manual, and with `old-steps` the earlier one. `a_lost_registry_is_restored_and_again_while_a_machine_is_down` runs the manual's commands as they are written.
That test found two more faults. A power cut just after the steps garbled `/etc/default/etcd`, so they now sync it. And `systemctl stop etcd` took 90 s after another member's power cut, so the guard now kills etcd after 8 s.

## Cost

The guards store a name in etcd and beside each member's data. A restore has one more step, and a member that is slow to stop is killed after 8 s.
