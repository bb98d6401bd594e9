# An operator's standby of a new volume was removed

Date: 2027-01-09. Found by independent testing of the clients. Status: fixed.

## How it showed

An operator gave a volume that Cinder had just made a sync standby and a limit. Both commands exited 0. Two passes later cinder-volume removed both, with no alert.

## Cause

A creation, a retype and a copy of an image mark their volume, so that [the loop](../agreeing-with-cinder.md) restores the type's settings if they fail. Only the loop removed that mark, even after a success.

## Fix

Each of the three now replaces the mark with the id of the type whose settings it has applied. The loop enforces a type only while Cinder stores another one, as it does if it dies just after a retype.
The mark goes once Cinder stores that type. At first it stayed, and counted again after a retype that Cinder makes without its driver, which `retype_to_an_equal_type_removes_a_later_standby.py` showed.

## Test

The story of the same name.

## Cost

Each of those operations writes Cinder's database once more.
