# Two machines both wrote through one attachment on TCP

Date: 2027-01-10. Found by a review, and long listed as a limit. Status: fixed for different addresses.

**How it showed.** A VM was booted a second time with the same `nbd_uri`. Both wrote, with no alert.

**Cause.** All the clients on TCP count as one process. The proof that nothing tells them apart overlooked their addresses.

**Fix.** The attachment's host applies [the rule of the plain exports](../plain-writers.md#the-rule). A second address's writes wait while a client that has written is connected, fail if that writes again, and raise `second_writer`.

**Test.** `two_machines_share_an_attachment.py`.

**Cost and remainder.** One lock for each write on TCP. A guest that is restarted on another machine waits about 5 s if its predecessor's has vanished. The agent keeps this only in memory, so after its restart the first VM to write again has the disk. Two VMs at one address still both write.
