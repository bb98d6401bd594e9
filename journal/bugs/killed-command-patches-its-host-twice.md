# A killed command patched its host twice

Date: 2027-01-09. Found by: a review of the promises. Status: fixed.

**How it showed.** P155 says that a rollout hands each host out once. If a supervisor was killed together with its command, the next worker on that machine ran the command again.
An `ssh` that is killed leaves its remote half running, so two patches could overlap, or a finished one be repeated.

**Cause.** The death of the local processes was taken as proof that nothing of the patch had happened.

**Fix.** The next worker still takes the host over, which the controller refuses if the outcome has been reported. It then reports a failure, as for any other command that a signal ends.
Only the operator's `rollout retry` begins another turn. The cost is that such a kill counts towards `--max-failures`. A command line of the previous release still runs the command again.

**Test.** `each_command_runs_once_through_the_death_of_its_worker_and_fails_if_it_dies_too` in the acceptance tests. It replaces one that demanded the second run, and keeps its other checks.

**A regression.** Independent testing showed that a supervisor whose answer was lost in an outage of the controllers gave up, and its host then failed although no command had run. A supervisor now keeps asking while the host may be its own
and its worker lives. `rollouts/controllers_outage_fails_a_host_that_was_never_patched.py` tests that. If the worker ends or the rollout halts in that time, the host still fails, and needs `rollout retry`.

**What is left.** A registry that is restored from before a host's turn has forgotten that patch, and hands the host out again once the operator resumes the rollout. `rollouts/restored_rollout_patches_a_host_again.py` shows that.
No fix has been tried. A patch that does not reboot leaves no trace that an agent reports, so hosts would have to remember their turns for the registry.
