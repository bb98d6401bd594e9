# A rollout patches every host and exits 0, although the hosts that it has patched die

Date: 2027-01-10. Found by: independent testing of 7fea7fea. Status: fixed.

## How it showed

A patch killed each agent a minute after its reboot. The rollout took 13 of 16 hosts, and ended as `completed`.

## Cause

`Done` was final. Nothing looked at a host again once it had been back.

## Fix

Every step of a rollout now knows which of its patched hosts are silent. While one is, no host is offered or taken, and the rollout does not complete. That covers a new leader, which has not heard them yet.
One that is known to be down fails like any other, and counts towards `--max-failures`. A host that an operator has emptied and cordoned may be off.

Only waiting for such a host would have left torture's checker as it was. But the rollout would then go on by itself once an operator had restarted the dead hosts, which is the worst moment.
A halted rollout fails no further host until it is resumed, since a leader that is cut off would otherwise cordon the whole patched fleet.

A host that is cordoned only for a failed patch now raises `host_down`. That cordon had made an empty host look as if it were off on purpose.

Torture and the outside check kill hosts that are done, and allowed no failed host. Both now allow one only if a fault of that host or of the control plane followed its patch, and then give `rollout done`.

## Test

`rollouts::a_host_that_dies_after_its_patch_halts_the_rollout_under_a_new_leader_too`, and a test of the state machine.

## Cost

Five seconds of silence from a patched host halt a rollout under the default limits. Each step looks once at every host that is done.
