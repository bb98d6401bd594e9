# A newer copy that cannot be opened is deleted on its return

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A disk was started by force while the host of a newer stale copy was down. That copy returned with a damaged `state`, and expired with no alert.

## Cause

Only a host that can open such a copy spares it, and a forced start kept only the unreadable copies that it knew of.

## Fix

A forced start also keeps each former owner on a silent host that may be newer than the chosen copy.

## Test

The story of the same name.

## Cost

Such a copy raises `copy_kept` even if it proves to be older.
