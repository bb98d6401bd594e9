# The agent could not tell one hypervisor from another

Date: 2027-01-08. Findings: ownership 18, and review 544, 570, 600, 751, 755, 774 and 782. Status: fixed.

[handover.md](../handover.md) has the rules and their model. This entry has the agent's part.

## Cause

An attachment named a host, but what has a cache is a process. The agent guessed which process it had from goodbyes, first reads, two files of guests and several timers, and each fix left a remainder.

## Fix

The kernel names the process at the other end of a Unix socket. The agent adds the boot and the process's start time, and has the registry record that as a run before it answers the client (`agent/export/runs/`). The announcing of
boots, the asking of rivals, `DISK.guests` and the writing of `guests.json` are gone.

| question | options | choice |
| --- | --- | --- |
| When is a process bound? | At its first request, or as it connects. | As it connects, so that a second QEMU fails to start, and a guest that has not run yet is protected too. |
| What if the last process has exited, and its requests are still running? | Refuse the next, or let it wait. | It waits. Otherwise a start straight after a kill would fail now and then. |
| How is an exit noticed? | A pidfd, or `/proc`. | `/proc`, ten times a second, and only while a run has no connection. A pidfd does not outlast the agent. A process that connects looks for itself, so no boot waits for that timer. |
| What if the agent cannot see the process? | Count it as a remote client, name it by its pidfd's inode, or refuse it. | It is refused, with the reason. As remote clients, two hypervisors would pass for one. An inode needs Linux 6.9, and could not say after a restart whether its process lives. |
| What does a fenced host's socket do? | Hang up, or serve errors. | It serves errors, because QEMU would reconnect for ever and its guest would hang. |
| Where does a migrated guest on vhost-user wait? | At the owner's gate, or before any request is taken. | Before. Its rings then stay as they came, so it can be paused, destroyed or served by a later agent. |
| May an agent that has restarted serve with no controller? | Store its records, or wait for its orders. | It waits, as it did before. Its orders name the process, so it needs no change in the registry. |

A guest that rebooted after a fence takes its host's new attachment. One that has brought memory never does, or an abandoned destination could take the next migration's successor.

A cluster of version 9 stores no runs. The agent then keeps the same rule in memory, and records its processes once the upgrade is finished.

## Wrong guesses

- An agent that was restarted inside a container first took every recorded process for dead, since it saw none of them. A run now says whether its agent was in the machine's own PID namespace.
- A standby that is in sync stores each run before the owner serves it. But a request that waits at the gate never reaches the standby, so nothing dropped one whose stream was well and that could not be told. The owner now gives it 3 s. A test with a failing drive passed without that, so the test holds the message up instead.

## What remains

- An idle NBD guest from before the upgrade has no run until its next request. Its host is not called safe, by the old agent's list, but a second boot there is let in, and the idle guest is then refused. That is the limit [review 966](../limits.md#review-966).
- A process that passes its connection to another and exits has a run only for as long as that connection.
- A fenced hypervisor on vhost-user that reconnects while another process has its host's new attachment is turned away, so its guest hangs and gets no errors.
- While a successor's write waits, the first read on a *new* connection of that process waits behind it, even within the first 4 KiB.

## Tests

`runs.rs` and `handovers.rs` in `lab/acceptance` give each hypervisor a process. They replace `second_boots.rs`, whose guests all were TCP connections of one process.

| old check | new check |
| --- | --- |
| A second boot on a returning host, on a leftover attachment, or after a fenced VM's reboot is fenced by its first write. | It is served no write and no read beyond 4 KiB, and gets errors once its attachment ends. `lab/guests` has the same three with QEMU. |
| A second boot on the old host bars the migrated guest, also one that is paused, after a restart, or without its socket's file (four tests, one in `lab/guests`). | That boot is refused before and after the handover, with and without a restart, and the migrated guest goes on (ownership 18). |
| The first VM after a restart may use its disk while it migrates. | So may a source that has been idle since a restart (review 544). |
| An abandoned start does not spoil a later migration. | Nor is it let in, on an abandoned destination or on the first host (review 600, 751 and 755). |
| A restored registry does not forget a boot on a third attachment. | It does not forget a run, also if only a promoted standby knows of it. |
| A second boot is told from a migration across a handoff, a failover and a restart of the owner. | Across the same three, only a handover counts, before and after it. |
| A VM that returns before it has written fences the guest that it left. | Every migration in these tests checks that its source is fenced. |
| A late write of the source's dead agent does not fence the migrated VM. | It does not land either. |
| A guest is awaited although its data directory is full. | No file is involved. An idle guest keeps its disk and its host through restarts (review 774), and so does a paused one (review 782). |
| A host is safe once its TCP client has come back and left. | It is safe only after the detach. |
| The first write of a migrated guest fences the old one, and that survives the owner's death. | A handover does both. |
| `--force` keeps the attachment that a guest has returned through. | It keeps the holder's, and ends the successor on the same host. |
| A guest that boots on a host which is cut off from the controllers sees a resize. | Its QEMU starts paused before the cut, since a new process needs a controller. |
| `DISK.nbd` refuses `follow/DISK`. | It offers that only for reading. |
| The example does not resume the older of two copies, having been cut off before `cont`. | It is cut off before its handover, after which no source may be resumed. |

Review 570, 650, 814 and 815 have the tests of saved memory in `runs.rs`, and `saved_memory.rs` in `lab/guests` restores real QEMU with and without `--resume`.

A second reader matched the 16 tests of `second_boots.rs` with these by name and subject, and found none without a counterpart. The refusal of a plain attach beside a leftover, which the table leaves out, is in
`a_leftover_attachment_and_a_fenced_guest_both_raise_alerts`. Two checks rightly ask for less, because the rules do: the cut-off guest's process starts before the cut, and `DISK.nbd` lets `follow/DISK` be read.
