# A guest on NBD over TCP did not reconnect

Date: 2027-01-08. Status: open, and seen once. The cause is likely, but not proved.

In `files_survive_an_upgrade_that_begins_with_the_guests_host::nbd`, the guest's agent was killed and started again. QEMU never came back, and gave its guest I/O errors when its 60 s of `reconnect-delay` had passed.
Forty-eight more runs did not repeat that. The new agent logged no refusal, and it would have closed a handshake that hung after 30 s. So it probably never had the connection.

A killed process closes its sockets one after another. A client that dials again at once can meet the listener as it closes, and be left with a connection that the other end does not have.
In NBD the server speaks first, so that client sends nothing, gets no reset, and waits for ever. A small Python program with neither Tidewater nor QEMU showed this in 2 of 4,648 kills, over loopback.

| option | verdict |
| --- | --- |
| Use the Unix socket | It has no half-open state, and `disk attach` now prints it. This test boots its guest with the recipe of 14f354d1, which names the TCP port. |
| Add `keep-alive=on` to that recipe | The kernel's default is two hours, so it needs a short idle time too. This has not been tried. |
