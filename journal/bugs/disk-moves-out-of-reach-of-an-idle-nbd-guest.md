# A disk moved out of an idle guest's reach

**Found by** independent testing of exports.

**How it showed.** An idle QEMU had not connected again since its agent's restart. Its disk was handed to a host that its own could not reach, and its next write hung.

**Cause.** Only hosts with a connected guest were asked to probe, and only those answered.

**Fix.** The source also asks each host whose attachment has a process, and a host answers for any disk that is attached to it.

**Test.** The story `exports/disk_moves_out_of_reach_of_an_idle_nbd_guest.py`.

**Cost.** A handoff waits for the probes of more hosts.
