# An agent's first report waited for the kernel's network lock

Date: 2027-01-10. Found by: a whole run of the suite. Status: fixed.

Two tests failed in the same second, each because a restarted agent counted as down. Their logs had 3 to 5 s between `started` and the first report, in every agent of both clusters. Other tests were making namespaces.

The looks at the machine's addresses and taps had been moved off the main thread, but the first report still waited for them. The kernel holds both up while any interface is being made or removed. That the agents waited
there is inferred from the code, since no stack was taken.

The first report now waits half a second at most. It then says the worst: that a VM may run, and that the machine may have any address. So the host is up, and no rollout relies on it until the look has ended.
The test is `a_first_look_that_is_held_up_gives_the_worst_until_it_ends`.
