# A source that was slow after its handoff disconnected its guest

Date: 2027-01-08. Finding: review 1140. Status: fixed.

Half a second after a copy had learned that another one had the disk, it closed the connection of every request that was still open. That was meant for a
failover, in which a write may be stuck inside a device that has hung. But a handoff's source that was merely short of CPU, or slow in a sync, did the same to requests
that were only waiting at its gate, and to flushes, which a handoff does not wait for. The trial of a fleet saw it once on a busy machine.

| option | verdict |
| --- | --- |
| Wait longer | It only makes the fault rarer, and slows the rescue from a hung device. |
| Have the request make the gate refuse | The copy's state machine would no longer be the only one to set the gate. |
| **Refuse whatever has changed nothing** | Chosen. A read, a flush and a write that has not passed the gate get the answer that they would get a moment later. |

A handoff drains the gate, so it leaves no other kind of request. The rule also covers a flush that was waiting for the sync standby when the handoff ended, which had the same fault without any delay.

`a_write_at_the_gate_of_a_replaced_copy_is_refused_even_if_the_copys_task_is_stuck` and `a_promotion_ends_a_flush_that_waits_for_the_former_owners_device` test this.
