# A deletion destroys a forgotten standby whose host is down

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A restored registry knew nothing of a standby. The owner was lost, the disk was deleted, and the standby's host deleted the last copy on its return.

## Cause

A deletion covered every copy that had not taken the disk over.

## Fix

The record and the tombstone remember that the disk was deleted while it was provisional. A copy that then turns up with data is kept.

## Test

The story of the same name.

## Cost

Both have one more optional field.
