# A host was safe to power off during its patch, and just before

Date: 2027-01-10. Status: fixed. Found by a model, testing the dashboard.

## How it showed

An evacuated host whose patch had timed out, and still ran, was called safe. So was the next host of a rollout, whose patch then began by itself, and a canary that soaked. An uncordon of a host in its patch succeeded and changed nothing.

## Cause

Any operator's cordon counted as the word that a patch was over, even one from before the patch. A turn counted only once its host was taken.

## Fix

Only `host cordon` after the failure is that word, and it is stored. A host is unsafe from the start of a running rollout until it is done and has soaked. An uncordon is refused while the host would stay closed.

## Test

`rollouts::at_no_stage_of_its_patch_is_a_host_chosen_or_called_safe` in the API tests.

## Cost

One field of a host's entry, which needs `upgrade finish`. Until then the operator uncordons the host and cordons it again. A ready host is no longer called safe.
