# A disk with a long name was attached, but never got a socket

Date: 2027-01-06. Finding: review 715. Status: fixed. Found by a tester of the operator's tools, in session 3, and fixed in session 4.

## How it showed

`disk attach` exited 3 for a name of about 90 characters, and said that the agent kept trying. The attachment had been made, so plain exports could no longer write, and `--force` had fenced the old guest.

## Cause

A name may have 128 characters, and the path of a Unix socket only 107 bytes. The controller learnt of that only after it had changed the record.

## Fix

Each agent reports the longest name that fits in its `--vhost-dir`. `disk attach` refuses a longer one, changes nothing, and says how to make room.

## Test

`a_disk_whose_name_fits_no_socket_is_not_attached` in the controller's API tests, which was seen to fail without the fix.

## Cost

An agent's report has one more field. An agent of version 8 does not send it, and behaves as before.
