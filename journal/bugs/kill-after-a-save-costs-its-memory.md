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

A guest that runs on now gets no request served until the file has lost that stop. The wait is for one small file and at most a second, so a hung drive and a kill together can still let such a copy in. That also takes an operator who gives the copy the name of the ended run.
