# A host was refilled before its reboot

Date: 2027-01-08. Finding: review 1065. Status: fixed.

Exit 0 and a report made a host back. `--expect-reboot` cannot be the default, since a patch that only restarts the agent would then never end.
So each report now says whether systemd has a shutdown scheduled or under way, and such a host is not back. A reboot that systemd has not heard of, such as `sleep 60 && reboot` in the background, still needs the flag.
The story imitates systemd's file for a scheduled shutdown. That for one under way has not been tried.

The test is `rollouts::a_host_gets_no_guest_and_no_owner_until_its_patch_and_its_reboot_are_over`.
