# A follower that was cut off from the leader silenced its hosts

Date: 2027-01-10. Found by a model, testing the core. Status: fixed. No release had it.

**How it showed.** In a fleet of over 500 hosts, one follower lost its path to the leader, and kept that to etcd. Its healthy hosts raised `host_down` and `standby_lag` about every 20 s.

**Cause.** Such a follower holds reports for 5 s, so that an election does not make the whole fleet connect anew. It could not tell a partition from an election.

**Fix.** A leader that is still elected 3.25 s after it was last reached has renewed its lease, and so lives. The follower then turns away what it holds, and holds nothing more. It also watches the registry during each probe, and so learns of a new leader sooner.

**Test.** `a_follower_that_finds_itself_cut_off_lets_a_waiting_report_go_to_another_controller`, and the story. The first reports after such a cut are still held for over 3 s, which leaves little of the 5 s after which a host is down.
