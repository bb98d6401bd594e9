# A new leader recovers past a newer stale copy

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

`disk recover` took an older standby and exited 0, while the host of a former owner was down.

## Cause

Without a report, that copy counted as being at the start of its epoch.

## Fix

A stale copy that is out of reach counts with the most that it may hold, so the command is refused and lists the choices.

## Test

The story of the same name.

## Cost

Such a recovery needs `--from`.
