# The dashboard showed the cluster to every local user

Date: 2027-01-10. Status: fixed.

`tidewater dashboard` relayed every read with its operator's certificate, and asked for its key only for a change. It now always prints a key, and relays nothing without it but the page's own scripts and styles.
A browser cannot add a header when it fetches those, and they say nothing of the cluster.

The test is `monitoring::the_dashboard_command_lets_a_browser_look_through_any_controller_and_change_nothing`. The cost is that a bookmark no longer outlasts the command.
