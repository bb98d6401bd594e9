# A guest on NBD over TCP did not reconnect

Date: 2027-01-08. Finding: review 1310. Status: fixed for clients on the agent's machine. Others need TCP keepalive.

In `files_survive_an_upgrade_that_begins_with_the_guests_host::nbd`, the guest's agent was killed and started again. QEMU never came back, and gave its guest I/O errors when its 60 s of `reconnect-delay` had passed.
Forty-eight more runs did not repeat that. The new agent logged no refusal, and it would have closed a handshake that hung after 30 s. So it probably never had the connection.

## The cause

A killed process closes its sockets one after another, and QEMU dials again as soon as its own is closed. If the last packet of that handshake arrives while the listener is being closed, Linux drops it and sends no reset.
The client then has a connection that the other end does not have. In NBD the server speaks first, so that client sends nothing, and waits for ever. QEMU gives a handshake no time limit.

| experiment | result |
| --- | --- |
| A C program closes a listener on one core, 0 to 60 µs after it has dialled on another. | 102 of 7,177 dials were left half-open, and 95 of those fell between 9 and 16 µs. `TcpExtListenDrops` rose by exactly 102, and no queue overflowed. |
| The same counters, on a machine that had run tests for ten hours | There were 32 more drops than overflows. |
| The story dials a real agent without a pause while that dies. | With 14f354d1, a client was caught after 52 and after 154 kills, and still waited 30 s later. |
| QEMU 7.2 is put into that state by a stand-in listener with `TCP_DEFER_ACCEPT`, and the agent is started. | It did not reconnect. |
| QEMU 7.2 with 1 to 64 disks and an unfixed agent that is killed, at a load of 200 to 500 | None was caught in 67,000 redials, over 2,600 kills. Both sides must be on a core in the same microseconds. |

Nobody looked at the sockets of the run that failed, so its cause is inferred from these.

One of the runs with QEMU, on 14f354d1, ended otherwise. From its 246th kill on, all 64 reads hung although no connection was half-open. The script kept no logs, so that is unexplained.
It did not come again in 240 kills of that version, or in 273 of this one, and the owner's descriptors and threads did not grow.

## The fix

| option | verdict |
| --- | --- |
| Use the Unix socket. | It has no half-open state, and `disk attach` now prints it. But 14f354d1 printed the TCP port, so its guests are on TCP when the upgrade restarts their agents. |
| Add `keep-alive=on` to QEMU's options. | A running guest cannot be given it, and the kernel waits two hours by default. The manual now prescribes it for other machines, where a power cut needs it too. |
| Give the listener the highest descriptor, so that it is closed first. | Not tried. It rests on an order that the kernel does not promise, and does nothing when the agent that dies is the old version. |
| Have systemd keep the listener. | Not tried. It too does nothing for the upgrade, or without systemd. |
| The new agent resets such connections. | Chosen. It needs no privilege and no option, and works whatever ended the last agent. |

Two seconds after its start, the agent reads the kernel's table of sockets. It sends a SYN from its NBD address to each client that has no other end, and TCP's own rules then reset that client.
It cannot do so sooner, because the kernel keeps the unfinished handshake for a second. The delay also keeps the table's 30 ms of CPU time out of the start.

With that, the story's clients were reset 2.4 and 2.7 s after their agent had been started, and the QEMU that was put into the state reconnected in 12 runs of 12.
The test is `a_client_that_the_last_listener_forgot_is_reset_and_no_other`. The agent cannot see a client on another machine, or in another network namespace.
