# A leader on one of two hosts went on leading although no other machine could reach it

Date: 2027-01-06. Finding: review 323. Status: open. Found by a tester of the fix of review 231, in session 2.

## How it showed

Two hosts and a third machine each ran a controller. A firewall closed the leader's port to the other machines, and no command from those worked.

## Cause

A leader resigned only if less than half of the hosts were up. The agent on its own machine was exactly half.

## What was tried

The leader was made to resign at exactly half too. A good leader then resigned while half of the hosts were down ([review 365](review-365-good-leader-resigns.md)), so that was undone.
A complaint that says how many hosts reach its sender would tell the two cases apart, and has not been tried.
