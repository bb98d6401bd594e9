# Waves, the soak and the operator's check

Date: 2027-01-10.

## The problem

A patch that killed each agent a minute after its reboot took 13 of 16 hosts. The next hosts went down in the second in which the canary came back, and VMs were sent to the patched hosts first.
[Failing a silent host](bugs/rollout-goes-on-after-its-canary-has-died.md) stopped the rollout, but only once most of the fleet had the patch.

## What was chosen

**The waves are not stored.** The hosts that are done fill them in the order of their returns, and each host soaks by itself. A stored number of the wave was the first idea. It needs rules for a host that fails after its wave has passed, for a repaired one,
and for a changed `--soak`, and 7fea7fea would stop at the new field. Without it, the default soak works in a cluster that is half upgraded, which is the first rollout that most operators will run with this release.

**A soak is time that a leader has watched.** It first ended by the wall clock, with one report and one check after that. [A second reading](bugs/clock-ends-a-soak.md) broke that in three ways.

**The default is the controller's.** A rollout of a half upgraded cluster cannot store a soak, and an orchestrator that calls the API names none. The controller reads TIDEWATER_SOAK as the commands do, so a rig sets it once.

**The new options are a struct of their own.** `options` refuses unknown fields, also where a command of 7fea7fea reads it in an answer. One new field there would have broken that release's `rollout list`.

**The last wave does not soak,** since no host follows. Soaking it would keep every host out of use for ten minutes more, and a rollout of one host would take that long for nothing. A fault that shows only after the rollout has ended is left to the alerts.

**The scheduler has a stage for a soaking host.** It takes no copy, but berths may count on it, and it does not count as out. Treating it as down was simpler, but a wave of 200 hosts with 30 out and a soak of 30 minutes would then wait for about seven soaks in place of one.
A soak ends whatever the other hosts do, so waiting for one cannot deadlock, and "while there is any choice" is always.

**A check holds the host's place.** The first design called the host done and held up the whole rollout until the check had passed. With hundreds out, some check is always running, and no host would ever be handed out.
A host that only lacks its check does not time out, because a worker that has exited at a halt would otherwise fail every host that came back later. Only awaited passes and failures are reported, so 10,000 hosts cost the registry nothing each minute.

## What is not covered

Until `upgrade finish`, the boot of a host that is done is not stored. A second reboot is then noticed only by its silence, which a change of leader can hide.
An operator's own moves, and new standbys, may still choose a host that soaks.

## Tests

`late_faults` in the controller's tests ends the soak 0.1 s after each of four faults, with and without a new leader. The scheduler's made-up fleets check the waves and the limit for racks in every round.
