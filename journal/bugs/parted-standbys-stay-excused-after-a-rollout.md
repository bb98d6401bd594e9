# A VM's parted standbys stayed excused after a rollout

Date: 2027-01-10. Found by: a run of the suite on a busy machine. Status: fixed.

## How it showed

`standbys/parted_standbys_wait_for_each_others_hosts.py` failed in 10 of 12 runs on two busy cores, and in none of 24 with room. The rollout had completed, but the VM's standbys stayed on two hosts without a recovery point, and their alerts were called planned.

## Cause

An excuse outlasts its host's turn until the standby has caught up, or for the host timeout of an hour. An excused standby is not mended. Standbys on two hosts can get no common point, so the VM was unprotected for that hour. The story passed whenever one of them still counted as caught up.

## Fix

The excuse of such standbys ends as soon as their host is done. The story then passed 42 of 42 runs on the two busy cores.

## Test

`rollouts::a_vms_standbys_on_two_hosts_are_not_excused_beyond_their_patch` in the controller's API tests.

## Cost

Their alerts call for an operator until they have been brought together.
