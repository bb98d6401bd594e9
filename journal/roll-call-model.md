# A model of the roll call

Date: 2027-01-05. Status: in force.

## The problem

The rule of doubt replaced some 3,500 lines of special cases with one function, `DiskRecord::settle`. It was written in one go, and
passed every script that had shown the old bugs. But the old bugs had each needed a rare order of events, and scripts show only the
orders that somebody has thought of. The ownership model in `crates/ownership/tests/model` never restores the registry.

## The options

| option | for | against |
| --- | --- | --- |
| add restores to the ownership model | one model | Its searches have up to a million states already, and a snapshot multiplies the states by the moments at which it can be taken. |
| a model of the rules, apart from the code | small and fast | It proves nothing about `settle`. Most of the bugs below are in details that the four rules do not mention. |
| a second model around the shipped code (chosen) | It runs `settle`, `force_start`, `apply` and `OwnershipMachine` themselves. | The agent and the controller around them are written a second time, in 600 lines. |

The model is `crates/ownership/tests/roll_call_model`. One disk lives on three hosts. Any host may be silent in any roll call, and may
act on an old record. Once, one machine goes back to any earlier state or is emptied. That machine holds a host's copies, the registry,
or both, which makes seven cases for each story. `promises.rs` has the checks.

## What is searched

A *fault* is a reboot, a restart of an agent, a cold start, a power cut of everything, a lost response or cutover, a handoff or a standby
that is given up early, a waiver, or a forced start. The rollback and silence are not counted, and are part of every search. Each search
has one write. The numbers are states, summed over the seven machines.

| story | faults | states | with `TIDEWATER_MODEL_DEPTH=1`, which adds a fault |
| --- | --- | --- | --- |
| a move | 1 | 911,193 | 23.1 million |
| an aborted move | 0 | 86,534 | 4.5 million |
| two moves | 0 | 3,791,594 | not run |
| a move there and back | 0 | 600,175 | not run |
| a sync standby is promoted | 0 | 388,904 | 23.3 million |
| a sync standby is added and promoted | 0 | 879,732 | not run |
| an async standby is added and removed | 1 | 547,342 | 13.4 million |
| an async standby lives through a move | 0 | 550,975 | not run |
| a guest is fenced, and the disk moves | 0 | 27,032 | 1.3 million |
| a guest is fenced beside a standby | 0 | 25,256 | 2.1 million |
| an operator overrules, during a move | 1 | 975,766 | 28.5 million |
| an operator overrules, beside a sync standby | 1 | 118,994 | 4.0 million |

Except for the 28.5 million, the last column was measured before corrections 11 to 13 below, and has not been repeated.

The searches are complete but short. So 100,000 random walks of 20 to 120 steps follow, with any orders, any number of faults, eight
writes, replacements for standbys, and copies that cannot be opened. Each walk then comes to rest under an operator who runs the command
that the alert shows, in half of the walks first with one host dead. In another 50,000 walks one host makes up its answers.
`TIDEWATER_MODEL_DEPTH=2` takes ten million walks, in 144 s. They broke no promise after the last correction.

The default run took 33 s on 32 cores that others were using, and 3 minutes of CPU time.

## Each rule is needed

Each of these is a test that must find a counterexample.

| taken out | what goes back | what happens |
| --- | --- | --- |
| rule 1, for an owner | the owner | It serves old data while its standby has the write. |
| rule 1, for a standby | the standby | It fails over without an acknowledged write. |
| rule 2 | the registry | The source and the destination of a move both win the same epoch. |
| rule 2: only the hosts that the record names | the owner and the registry | The owner serves old data while a forgotten destination is silent. |
| rule 2: a majority of the hosts | the owner and the registry | The same. |
| rule 2: the owner's notes | the registry | A source that missed the end of its handoff is confirmed without its destination. |
| rule 3: only the owner's answer is read | the owner | It serves old data, although its standby has answered. |
| rule 4: a timeout ends the wait | the owner | It serves old data while its standby is silent. |
| rule 4: no gap is recorded | the owner | A waived standby turns up with the write, and is deleted. |

## What the model corrected

The first four and the last three lose data. The search of two moves found the second, which a million walks had missed. The walks found
the others, and the last three only among ten million. The default run repeats those seeds.

1. **A winner that did not know it had won.** A standby won the disk, lost the response, served, and was rolled back to before it knew.
   Its position was compared with no other copy's, so it served old data beside a replica that was ahead. Now only the copies in its
   predecessor's epoch are left out of the comparison.
2. **Evidence that was kept, and then ignored.** A replica from a later epoch showed the recorded owner to be behind, and was kept. Kept
   copies are not witnesses, so the next roll call found nothing wrong, and the old owner served. The record now remembers the epoch in
   `reached`, for any owner and not only for one in doubt.
3. **The same jump twice.** An operator overruled a roll call, the owner and the registry went back, and the operator did it again. Both
   jumps of 1,000 led to the same epoch, and a replica from the first was overwritten. The jump now goes at least to the number of the
   generation. That is a time in milliseconds, so such a disk's epoch has 13 digits.
4. **A forced start that the registry forgot.** The registry caught up with the new owner but had lost the gap, so the standby that held
   the skipped writes was overwritten. Each copy now notes the gaps that operators have caused. The first version of this fix adopted a gap
   that the owner had never crossed, and then kept every new standby for ever. The walks found that too.
5. **A needless wait without any rollback.** An owner rebooted with a write that it had never acknowledged, and its standby failed over
   and rebooted. `reached` was above the standby, so the disk waited for an operator. A grant now sets `reached` to the winner's position.
6. **Two waits with no command to end them.** A provisional record left a standby's request unanswered, so that standby could never lend
   its data. And a standby that had asked for a forgotten epoch refused to lend it. A provisional record now answers every copy but its
   owner, and such a request shows the record to be outdated.
7. **Two ways for a move to end twice.** A stale destination was replaced by a new copy, and the aborted move then completed. A completed
   move could be aborted under a provisional record. Both moves are now forgotten.
8. **A last copy out of reach.** If the recorded owner was stale and its successor was lost, `disk recover` had nothing to read. The stale
   copy is now kept.
9. **A fence that only the destination knew** was lost, because the move was forgotten before its destination's attachments were adopted.
10. **A crash on a lie.** A host that answered with the id of another host's copy could make `settle` or `force_start` panic, or give one
    id two roles. Such an answer is now disregarded.
11. **A fence that was rolled back.** A standby failed over, and then went back together with the registry. The roll call rightly confirmed
    no owner. But the former owner had never closed its gate, and answered guests again as soon as the standby took its stream. A replica
    now takes no new stream under a provisional record.
12. **The second case again,** while the owner's copy could not be opened. The later epoch is now remembered without the owner's answer.
13. **The fourth case again,** when the operator then started a replica that had never owned the disk. Its gaps are now adopted too.

## What the checks excuse

The first three are wider than "a write that no other device holds". The model showed each to be needed.

- A write that survives only in a copy that the record had given up before the rollback: a discarded copy, or an abandoned replica.
- A fence that the registry has lost, if no live owner and no listed replica has stored it. Any other host's word would let one host fence
  another's guest. If only a silent replica stored it, that replica enforces it when it becomes the owner, but the record does not learn it.
- Removing a replica while its owner is in doubt ends the wait for it, as a waiver does. The replica is kept.
- After a waiver or a forced start there may be two writers and old data. Even then no copy with acknowledged writes that the owner lacks
  may be deleted or overwritten.
- A copy that could not be opened at a cold start may need an operator later, if its standby was removed meanwhile. It may also cause
  a former owner to be kept needlessly, and a fence that only it has stored does not count.

## What the model leaves out

- The answers in one roll call are all from one instant. The real ones are from any moment since the roll call began.
- The registry knows all three hosts. A host that a restored registry has forgotten gets five seconds, which no model can justify.
- Generations always rise. In the product that rests on the controllers' clocks, and on hosts that report a later one.
- A stream brings its replica up to date in one step, and every write is flushed. An old copy never seeds a new one, and is deleted instead.
- A request does not outlive the agent that sent it, and `CopyMachine`'s timeouts are free choices. The ownership model covers both.
- The controller remembers no high-water mark, and may hold a roll call at any time. Whether it really opens one when it should is not checked.
- Deleting and growing a disk, removing a host, a rollback before the first claim, migrating attachments, and a second rollback.

## Waiting less

One sound shortcut turned up. An owner in doubt need not wait for a move's destination if an in-sync standby that is not in doubt has
answered. It helps only if a host dies while another reboots during a move of a disk with a sync standby, so it was not built or checked.

## What went wrong on the way

The first search shared its states among 32 threads, and took about 100 µs for each. Most of that went on the reference counts of the
three hosts' names. Now each machine's search has one thread and names of its own, and takes about 15 µs. The search is not Stateright's,
because taking paths with fewer faults first keeps the count of faults out of the state.
