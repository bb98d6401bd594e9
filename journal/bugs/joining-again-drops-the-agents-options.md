# `init` and `join` drop the agent's options

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

They exited 0, and left a file without the `--drive` flags, if `OPTIONS` had spaces before its sign or went over several lines.

## Cause

They read the file line by line.

## Fix

They read it as systemd does.

## Test

`a_value_is_read_as_systemd_reads_it` in `crates/tidewater/src/setup/settings.rs`.

## Cost

Nothing.
