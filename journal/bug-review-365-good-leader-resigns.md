# A good leader resigns for a controller that nobody can reach

Date: 2027-01-06. Finding: review 365. Status: open. Found by a tester of the fix of review 323, in session 2.

## How it showed

One of two hosts was down, and a firewall cut the spare controller off from everything but etcd. The leader resigned, and commands failed. The fix of review 323 has caused this.

## Cause

`until_out_of_reach` counts a host that is down like one that cannot reach the leader, and half of the hosts are no longer enough to stay.

## Why it is open

It was found at the end of the session. No fix has been tried.
