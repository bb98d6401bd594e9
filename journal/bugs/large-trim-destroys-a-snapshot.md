# A large trim destroyed a snapshot

Date: 2027-01-10. Status: fixed.

## How it showed

One trim of 400 MiB destroyed a snapshot on a drive with 276 MiB free. Found by a model, testing snapshots.

## Cause

All of the range was saved before any was freed, on owners and on standbys without pins.

## Fix

An owner frees what it has saved after 64 MiB, or after each step on a short drive, and its trims take turns. Every replica with a lasting instant applies trims in steps.

## Test

`a_large_trim_needs_room_for_one_step` in `lab/simulation/tests/snapshots/shared_drive.rs`.

## Cost

A large trim becomes several, and one that is refused may have been made in part.
