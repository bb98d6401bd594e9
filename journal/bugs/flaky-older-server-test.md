# A test of vhost-user raced its own server

Date: 2027-01-05. Finding: none, because the flaw was in a test. Status: fixed. Found by the review of 7da652d4.

## How it showed

`restarts::a_guest_that_a_dead_server_of_an_older_version_left_gets_errors_and_no_guesses` failed in 221 of 1,500 runs on a busy machine.

## Cause

The test wrote an older version's flags into the ring while the first server was still running. That server clears the flags when it asks for kicks again, and
so could erase them. A server that has died can do no such thing, so the product was right.

## Fix

The test was wrong, and has been replaced. It now ends the first server, and only then writes the flags. Its workload and its assertion are the same.

## Test

The test itself.

## Cost

None.

## Attempts to break it

The new test was read a second time. It leaves the same flags in the ring and expects the same error, and no server runs while it writes them.
