# An agent that restarts forgets a guest's arrival

Date: 2027-01-06. Finding: review 362. Status: open. Found by a tester of the fix of review 261, in session 2.

## How it showed

A VM arrived while the controller was down, and its new host's agent restarted. The VM was then booted again on its old host, and wrote. The migrated VM's next write succeeded.

## Cause

`Session::bind` stores the binding in the inflight region before its read has been recorded. A guest that reconnects is bound already, so the read is not made again.

## Why it is open

It was found at the end of the session. No fix has been tried.
