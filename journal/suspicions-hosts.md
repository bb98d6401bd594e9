# Suspicions about hosts, the registry and upgrades

Date: 2027-01-06. All came from reading 7da652d4. "Not reached" means that nobody has reproduced the case or ruled it out.

| suspicion | verdict |
| --- | --- |
| A replaced machine at the same address takes its name back while its successor is down. | Reproduced and fixed as [review 300](bugs/review-300-replaced-machine-at-the-same-address.md). |
| An etcd member returns with old data, votes, and vanishes before any controller has polled it. | Reproduced, and open as [review 701](bugs/review-701-etcd-member-votes-and-vanishes.md). |
| A machine is restored with its memory, or a second one is rolled back before the first is settled. | Not reached. If no survivor has seen a later state, each sees what it would after a pause or a reboot, so only a witness for every flush could tell. `ownership 23` and `review 62` are open cases of that kind. |
| An owner of version 8 does not report which standby its guests wait for, so a host is called safe too early. | By reading, the host can be called safe, but powering it off does not prolong the wait. At version 8 a retired standby loses its stream at once, and guests then wait for the owner's next epoch, which does not need that host. That the retired copy is briefly the only standby with every flushed write is [review 12](bugs/review-12-version-8-replaces-standby-of-dead-owner.md), which is open. |
| A leader ignores a `Tidewater-Caller` header that it cannot read, and grants the follower's rights. | The leader does ignore it, but only a controller can send that header. Runs on 7da652d4 showed that a follower cannot build one that is not ASCII, and answers 503. The code and the version of `http` that decide this are the same now. |
| After a restore, copies that were retired cleanly raise `copy_kept`. | Not reached. It keeps too much, and loses nothing. |
| Any host can make `disk delete` need `--force`, by claiming a guest. | Not reached. It only refuses. |
| A source that has begun to reclaim its disk misses its destination's late answer, so its guest waits for a controller. | Not reached. It would be a wait, and lose nothing. |
| A prepared move slows its guest to 1 byte a second if the controllers die as it is activated. | Fixed by [handoff 2](bugs/handoff-2-prepared-host-gets-no-share.md), by reading: no grant is that small any more. |
