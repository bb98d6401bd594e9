# A promotion from a drive that has just hung first waits for a comparison

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: open.

## How it showed

`standby promote` took 14 s, and had taken 5.5 s at 805ffc35. `failover` does not wait.

## Cause

A promotion beside an owner that seems sound now compares first, and a hang is reported only after ten seconds.

## Fix

None has been tried. Checksums do not replace the comparison, which also covers clusters whose upgrade is not finished, and damage that is older than its checksum.

## Test

The story of the same name.
