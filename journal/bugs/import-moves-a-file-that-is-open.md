# An import takes a file that is open

Date: 2027-01-09. Found by: independent testing of the clients. Status: fixed.

## How it showed

`--move` took a file that another program was reading. That descriptor showed the guest's later writes, and could be reopened to change the disk.

## Cause

The agent took a read lease, which shows only writers.

## Fix

With `--move` it takes a write lease, before it begins and again after the rename.

## Test

`imports::a_file_is_refused_for_as_long_as_another_process_has_it_open_for_writing`.

## Cost

Nothing.
