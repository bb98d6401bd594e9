# A host was put to use during its patch

Date: 2027-01-08. Finding: review 1060. Status: fixed.

A rollout closes a host with an intent, which only placement asks about. Attaching, promoting and recovering choose no host, so they passed it by. The check is now where every attachment and every new disk is made, and in the rule for a planned promotion.
A failover from a dead owner is not refused, because a disk that is served beats one that is not.

A kept standby also exported backups through its reboot. An open one now keeps its host up, as that of a stale copy does, and the owner exports new ones while the standby is excused.

The tests are `rollouts::a_host_gets_no_guest_and_no_owner_until_its_patch_and_its_reboot_are_over` and `a_kept_standby_exports_no_backup_while_its_host_is_down`.
