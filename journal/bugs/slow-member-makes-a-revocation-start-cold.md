# A revocation made the registry start cold

Date: 2027-01-10. Status: fixed. Found by a story that failed once in the suite.

**How it showed.** `revoked_controller_rewrites_the_registry.py` once found a new generation after the members of etcd had restarted. Its logs were not kept.

**What did not show it again.** It passed 74 times on starved cores, where a restart took at most 4 s. It passed 12 times while members were paused at random for 0.5 or 1.3 s.
A connection that had sent no whole request made each stop take 5 s, and it passed then too. So one slow step is not enough, and the failure in the suite was never reproduced.

**The cause that was found.** The members restarted at fixed times, 10 s apart. A slow stop together with a slow start outlasts that, and two of three are then down. A member that takes 12 s to start shows it every time.

**Fix.** A guard whose turn has come waits until no other member has been down for a few seconds, and later members wait longer than earlier ones. It waits 30 s at most, since the revoked key's connections stay open meanwhile.

**Test.** The story `security/slow_member_makes_a_revocation_start_cold.py`.

**Cost.** With a member that stays down on a machine that is up, those connections close 30 s later. etcd logs each look at its port during the restarts.
