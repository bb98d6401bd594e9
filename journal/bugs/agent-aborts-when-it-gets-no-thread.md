# An agent aborted when it could start no thread

**Found by** independent testing of faults of hosts.

**How it showed.** At a limit on tasks, the agent panicked within seconds, and every guest of its host lost its connection.

**Cause.** Idle helpers end, and tokio's `spawn_blocking` panics if its pool is empty and cannot grow.

**Fix.** The executable has its own `pthread_create`, which tries again for up to a minute. It does so only if `tidewater_blocking` says that the pool is empty. The cost is that whatever needs the thread waits, so the host may be shown as down meanwhile. After a minute the agent still aborts, because only that frees a limit which its own threads have filled. The controller and the libvirt service still abort at once, which stops no guest.

| option | verdict |
| --- | --- |
| Keep one helper in each pool | That doubles the threads of a host's connections, and a new pool still has none. |
| Start a trial thread first | Another can take its place before tokio asks. |
| Wait in every `pthread_create` | Tokio holds its pool's lock, so a busy pool could never free the thread that it waits for. |
| A pool of our own | It would replace tested code on the data path, for the sake of a rare fault. |

**Test.** The story `hosts/agent_aborts_when_it_gets_no_thread.py`.
