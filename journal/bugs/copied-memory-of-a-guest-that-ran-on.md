# A copy of the memory of a guest that ran on was restored, and wrote

Date: 2027-01-09. Found by a review of the known issues. Status: fixed.

## How it showed

A guest was paused and its memory copied. It then ran on, wrote, and was shut down. `--resume` accepted that copy, against the manual, and it wrote from its outdated cache.

## Cause

Both memories are of the same run.

## The first fix

On vhost-user an agent noted where the rings stood at each of a guest's last 32 stops, once the guest has run on. It puts them into the disk's record as the run ends, which comes before any `--resume`. Memory that arrives on any host with its rings stopped at such a place gets only errors, unless the run has ended there too.
It keeps the outdated stops, and not the valid one, so that a file which a power cut has set back cannot spoil sound memory.

Independent testing then found three ways past that, and reading found a fourth.

| the copy | what was missing | fix |
| --- | --- | --- |
| was made of a guest that had arrived paused, or while the agent was down | No agent had seen that stop. | The place where rings start is noted too, at the first answer beyond it. That outdates memory with any mark. A guest that was only resumed can still be saved there without an agent. |
| was restored after a tool had read the disk | The tool's run replaced the stops, and the successor trusted all memory. | A run with no stops leaves them in the record. Only an operator's word drops them. |
| was restored paused, and its agent restarted after the handover | The stops were those of the former holder. | The handover passes them to the new run. |

That left NBD open, and on vhost-user a 33rd pause, a tool that came before the run's end was recorded, and a restored guest that migrated while paused. A list of bad places can never be complete.

## The fix

`--resume` takes `ended_run`, which the controller shows only once the run has ended. It is the run's name with a check value, so a script cannot make it up by mistake. A script that copies a running guest's memory has no name for it, on either protocol. A run on TCP has ended once its last client has said goodbye, which its host reports.

On vhost-user the record keeps only the last stop of the latest run that has ended. Memory that is marked by that run or an earlier one must stand there. The mark says which run it is from, so nothing is passed on in a handover, and a guest that migrates before it is resumed is checked on its next host. The agent records a run's end before it asks for the next run.
If the agent last saw the guest running, only memory that no agent has marked as stopped is taken, since that may have been saved while the agent was dead.

A name that counts writes was rejected. It needs a count that is exact across the owner's moves and crashes.

## Cost and remainder

Scripts that save must change. Memory whose stop was not stored is refused, which `--force` overrides, so [a stop waits for that](kill-after-a-save-costs-its-memory.md). A migration's source does not wait and leaves no last stop, because its handover vouches for the memory.
Until `upgrade finish` only the name is checked. [On NBD, a later run's name still passes.](../limits.md#outdated-memory-under-a-later-name)

## Tests

`guests.rs` in `ownership` has the rules, and `the_next_host_finds_the_rings_where_they_have_stopped` in `vhost` the position. The stories are `operator_misleads_the_agent.py`, `copied_memory_slips_past_its_stops.py` and `copied_memory_is_let_in.py`, whose case `sound-without-agent` requires that sound memory is accepted.
On vhost-user each of them tries the run's own name, and then the name that it has got by ending.
