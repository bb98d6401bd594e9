# An owner took old blocks from a standby that had gone back

Date: 2027-01-10. Found by: the check from outside. Status: fixed, and then gone with its feature, which d97ce554 has.

**How it showed.** A protected VM's owner lost power, and `failover --accept-loss` took its standbys back to their common point. The registry was restored before any disk had been claimed, and the old owner returned.
The alert advised `disk force-start --use` with that owner. Up to three of a disk's last flushed writes were then gone, and the VM's disks did not fit together. No alert fired, and no copy was kept.
On 93bec039 that happened in 12 of 14 runs that reached this moment. Two runs with only the power cut lost nothing.

**Cause.** An owner that is in doubt reads its interrupted writes back from its standby, as far as that one's position covers them (`agent/copy/interrupted.rs`). A standby that has gone back keeps its position, and holds older data.

**Fix.** Before it goes back, the standby stores its position in the file `rewound`, and it lends nothing from a point with that position. Having a forced owner skip that read was rejected, since a record from before `vm protect` forces no start.

**Test.** The story `standbys/rewound_standby_lends_old_blocks.py`, which plays `registry_is_restored_halfway` of the trial `losses`. It showed the loss in three runs of four before the fix, and in none of eight after it.
It takes 35 s and needs a write just before the power cut to have reached the standby, so the ordinary suite does not play it. There `promoted_pins.rs` checks that no crash leaves a changed point without that file.

**Cost.** One more durable file for each disk that goes back.
