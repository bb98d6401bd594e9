# `disk create` waited for a disk that had been given up

Date: 2027-01-10. Status: suspected, and open. It has no story yet.

**How it showed.** `a_command_finds_out_that_its_controller_lost_power_under_it` failed once. Its host was paused about 100 ms after it had joined. After the controller's cold start, a roll call found no copy and raised `copy_missing`, as documented.
The command was still waiting 3.5 s later, when the test ended it. Whether it would have returned is not known. It should fail at once, and say what to do.

**The likely cause.** The test needs its order to reach the paused host, which had probably not yet asked for orders. No log shows that.

**The test** now makes another disk on that host first. Its limit, its fault and its assertion are the same, and a second reader has checked that.
