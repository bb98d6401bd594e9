# A kill just after a save cost the guest its memory

## How it showed

A guest on vhost-user was stopped for a save, and its agent was killed at once. The restored guest got only errors, in three runs of five on a busy machine.

## Cause

The agent marked the rings as stopped, and stored the stop's position in the background. Its successor found a guest that was still running, and [so refused all marked memory](copied-memory-of-a-guest-that-ran-on.md).

## Fix

The stop waits until the list of guests has it. That write is not synced.

## Test

`agent_is_killed_at_a_save.py sound` failed before the fix.

## Cost and remainder

A pause waits for one small file, for at most a second. After that it goes on, so a hung drive and a kill together still cost the memory. A migration's source does not wait.

## The same race at a resumption

On 2027-01-10 the case `copied` failed once in the suite: the copy was served, and wrote. A resumption was still stored in the background, as `agent_is_killed_at_a_resumption.py` shows by slowing that file. So if the agent was killed just after the guest's first write, the file still had the stop, and the copy stood exactly there.

A guest that runs on now gets no request served until the file has lost that stop. The wait is for one small file, and at most a second.

## A hung drive, and a power cut

That left two ways for the file to keep an outdated stop, and `listed_stop_outlasts_a_resumption.py` shows both. Each also takes an operator who gives the copy the name of the ended run.

| option | verdict |
| --- | --- |
| Wait for the file without a limit, and sync it | One hung drive would stall resumed guests on all the others, as after a failed migration from that very host. |
| Believe no stop that is read from the file | It brings back the defect at the top of this page. |
| Record the resumption in the registry | A resumption would need a controller, and the record a second stop. |
| **After that second, leave an empty file in `/dev/shm`. After a reboot, believe a stop only if its hypervisor had hung up** | Chosen. A hypervisor hangs up after any resumption, so a file that shows it has the last stop. |

A power cut between a save and its hypervisor's exit now costs that memory, unless an operator forces it.
