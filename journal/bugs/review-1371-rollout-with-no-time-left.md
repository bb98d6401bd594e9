# A rollout with no time left, and two reports from full fleets

All three were seen once, at 8d93bc86, on a quiet machine. None has a story. The first is fixed, with a unit test.

**`seconds_left` was 0 for most of a rollout of 2,000 hosts that took 436 s.** That is a wrong answer, and should be null. `Found::forecast` takes the age of the last search off its forecast, and
`rollout/view.rs` showed what was left as at least 0, however many hosts waited. The likely cause is that a search took longer than the time that it foretold: the disks were nearly empty, and 300 hosts were out at once.
That was not measured. It now gives no time once the forecast has run out and hosts are left. A dry run must still give one, or it fails.

**"vm12 came to h12 while that was out"**, with `rollout generate full --seed 702`. For the rig, a host is out from when any VM first leaves it until the end of its reboot. Two documented last resorts break that rule:
a draining host may wait again, and VMs may leave a waiting host. So the report does not show that a disk came to a host that was ready or down, and a reading of the code found no way for a rollout to do that.
The transaction that makes a host drain also closes it, only a draining host can retreat, and an owner or an incoming copy keeps a host both from being ready and from being taken.
Whether a last resort was the cause is not known.

**The last host was still draining after 170 s, with `bytes_left` null**, with `--seed 704`. That is null when the model finds no way to the end, so this is probably the known limit of full fleets.
By the code, `seconds_left` is then null too, and `salvage` puts each draining host that lacks a place for a VM into `blocked_by`. What that run's `blocked_by` said was not checked.

Neither of those two repeated. The model completed both fleets with no third handoff. So did one real run of each at d232ac75, in 163 and 165 s at a load of 200 to 300, with every rule of the rig kept and no retreat.
Those times are 2.5 and 2.6 times the best of 300 schedules, but at that load they say little.
