# `disk attach` printed sockets that were gone

**Found by** independent testing of faults of hosts.

**How it showed.** After a clean-up of the sockets' directory, no hypervisor could connect until a detach.

**Cause.** The agent made each socket once, and never looked at its file again.

**Fix.** It looks once a second and at each change of its orders, and listens anew. Open connections stay. For up to a second after the removal, a repeated `disk attach` can still print a path that is about to return.

**The second case.** That look asked only whether some file was there. A hypervisor that was started with `server=on` put its own socket in that place, and the agent vouched for it for ever. It now compares the inode with the one that it has bound. While the other program listens, `disk attach` fails and says why, and afterwards the dead file is replaced.

Reading found three more of that kind. The socket of `--nbd-socket` was never looked at again. One displaced file took its neighbour down too. And the agent tried a stranger's socket with a connection that blocks, so one with a full queue would have stopped the upkeep of every socket.

**Test.** `another_programs_socket_is_noticed_and_is_replaced_only_once_it_is_dead` in `agent`, and the stories `attach_prints_sockets_that_are_gone.py` and `attach_prints_a_socket_that_another_program_replaced.py`.

**Cost.** The agent looks at each socket's file once a second.
