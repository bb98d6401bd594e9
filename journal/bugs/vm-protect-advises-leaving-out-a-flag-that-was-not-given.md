# `vm protect` advises leaving out `--sync` when that was not given

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A VM had both kinds of standby, and `vm protect` without the flag said to leave it out.

## Cause

One sync standby makes the whole VM's synchronous, and the message knew only of the flag.

## Fix

The message names both reasons.

## Test

`lab/defects/reports/vm_protect_advises_leaving_out_a_flag_that_was_not_given.py`

## Cost

None.
