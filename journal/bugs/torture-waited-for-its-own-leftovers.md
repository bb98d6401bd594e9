# Torture could blame the product for what the rig had left

Date: 2027-01-08. Status: fixed. These are faults of the rig. All three were found by reading it, after 15 runs of the suite's plans had passed.

- **A paused rollout.** The rig pauses a rollout about every 15 s, for about half a second, and gave no command during a proof of recovery. A pause that met the end of a round thus lasted, and a move
  that it kept queued counted as stuck. With pauses 30 times as common, the first run failed so. The rig now resumes the rollout, just as it completes a held move. Every move must still end within 30 s.
- **A disk that was never made.** The mix of VMs took any disk that `disk show` knew for created. But a cold start [gives up a creation](review-1110-orders-wait-for-a-disk-without-a-copy.md) of which the host has no trace,
  and that VM then never recovered. On a busy machine the first faults come before the VMs are made. With those faults aimed there, one run in three failed. A disk whose creation had an unknown outcome must now serve, or
  else raise `copy_missing`, and only then is it made again. A disk whose creation succeeded gets no such excuse.
- **A guest that slept through a reboot.** Guests leave a host for its patch when they next use it. One that rested for the whole reboot would have found its connection dropped, in a calm. This was never seen.
