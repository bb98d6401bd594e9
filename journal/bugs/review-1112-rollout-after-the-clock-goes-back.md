# A rollout did not fill a host that was evacuated before the clock went back

Date: 2027-01-08. Finding: review 1112. Status: fixed. Found by [torture's rollouts](../torture-rollouts.md).

An intent may not fill a host whose evacuation has ended after the intent began. So a new one is dated after the evacuations of its destinations. A rollout dated its intents before it gave them any, and each then failed at once.

The first fix named one destination before the dating. That left out a standby's destination which joins the owner's, and the homes of single disks. With the latter, `--return` completed although a disk was not back.

`Intent::date_after_evacuations` now covers every destination, and is called whenever an intent gets another.

The test is `clocks::a_rollout_fills_hosts_that_were_evacuated_before_the_controllers_clock_was_set_back`.
