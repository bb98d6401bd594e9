# A host was safe beside a session that was never reported

Date: 2027-01-09. Found by: a review of the documented limits. Status: fixed.

## How it showed

It was found by reading. A guest connects just before a handoff, and its host falls silent. The former owner's host is called safe, although only it can redirect that guest without a controller.

## Cause

An owner reported only the sessions that were open at that moment, and the handoff ends them.

## Fix

Each session is reported until a leader has taken in a report with it.

## Test

`a_session_that_a_handoff_has_ended_is_reported_until_a_leader_has_heard_of_it`, in the agent.

## Cost

A session that has ended stays in the reports until a leader has taken one in.
