# A copy of the memory of a guest that ran on was restored, and wrote

Date: 2027-01-09. Found by a review of the known issues. Status: partly fixed.

## How it showed

A guest was paused and its memory copied. It then ran on, wrote, and was shut down. `--resume` accepted that copy, against the manual, and it wrote from its outdated cache.

## Cause

Both memories are of the same run.

## Fix

On vhost-user an agent notes where the rings stood at each of a guest's last 32 stops, once the guest has run on. It puts them into the disk's record as the run ends, which comes before any `--resume`. Memory that arrives on any host with its rings stopped at such a place gets only errors, unless the run has ended there too.
It keeps the outdated stops, and not the valid one, so that a file which a power cut has set back cannot spoil sound memory.

Independent testing then found three ways past that, and reading found a fourth.

| the copy | what was missing | fix |
| --- | --- | --- |
| was made of a guest that had arrived paused, or while the agent was down | No agent had seen that stop. | The place where rings start is noted too, at the first answer beyond it. That outdates memory with any mark. A guest that was only resumed can still be saved there without an agent. |
| was restored after a tool had read the disk | The tool's run replaced the stops, and the successor trusted all memory. | A run with no stops leaves them in the record. Only an operator's word drops them. |
| was restored paused, and its agent restarted after the handover | The stops were those of the former holder. | The handover passes them to the new run. |

## Cost and remainder

A record holds up to 32 more numbers, and only after `upgrade finish`. Older stops are not checked, and neither are those that the host has forgotten in a crash, or that had not reached the record when the next run began.
Nor are they checked on a further host, if the restored guest migrates before it is resumed. Independent testing of this fix showed the last two, too late for an attempt.
Keeping only the valid stop would have no such bound. It was not built, because every mistake in that one number would cost a sound guest its memory.

On NBD nothing can be done while a run's name is read before the save, as the manual says and scripts do. Take two histories of a guest that writes twice. In one, its memory is copied between the writes. In the other it is only paused there, and is saved after the second.
The agent gets the same requests and the same exit in both, and the controller the same name. The restored guest may make the same requests too, and the second history must be accepted.

A name that counts writes, and must be read while the guest is paused, would tell them apart. It needs a count that is exact across the owner's moves and crashes, and breaks every script that saves. That was not tried, so the defect stays open.

## Tests

`guests.rs` in `ownership` has the rules. The stories are `operator_misleads_the_agent.py copied-memory vhost` and `copied_memory_is_let_in.py`, whose case `sound-without-agent` requires that sound memory is accepted.
The first one's cases `copied-memory nbd` and `many-pauses` are expected to fail, and so is `copied_memory_slips_past_its_stops.py`.
