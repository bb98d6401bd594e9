# A cloned machine takes its name back from a successor that has only guests

Date: 2027-01-06. Finding: review 611. Status: open. Found by a tester of the fix of review 435, in session 3.

## How it shows

As in [review 435](bug-review-435-cloned-machine-takes-its-name-back.md), but the successor's guest uses a disk on another host. The old machine gets the name, the successor's agent exits with 2, and that guest's writes fail.

## Cause

`expect_succession` in `http/agents.rs` protects only a successor that has won an epoch.

## Why it is open

No fix has been tried. An attachment could count as an epoch does. But a machine that has booted without its data drive would then be refused more often when it has that drive again.
