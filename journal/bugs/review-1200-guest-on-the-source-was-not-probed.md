# A guest on the source was not probed for

Date: 2027-01-08. Finding: review 1200. Status: fixed.

Only hosts that forwarded to the source were asked whether they could reach a handoff's destination. A guest on the source was thought safe, because the move's stream had taken its path. But that stream brings only
small packets back, and a port with too small an MTU may drop large ones in one direction only. The disk was then handed over, `evacuate` exited 0, and the guest hung at its first large read.

The source now probes for its own guests too. Nearly every handoff has such a guest, so a false "no" would cost much more here. It therefore counts only if the probe goes unanswered for 5 s, and a small
exchange then succeeds. The probe costs one connection and 32 KiB each way, before the guest is paused. Its time was not measured. It is left out for a destination on a loopback address.

Padding the stream's own answer was considered and not built. It needs no connection, but its failure would look like any broken stream, so the move could neither say why it waits nor go elsewhere.

The suite has no test of this, because its rig cannot drop packets by size. The story fails without the fix, and passes with it, also with `named`.
