# A thick disk was estimated at its whole size

Date: 2027-01-09. Found by: independent testing of plain use. Status: fixed.

## How it showed

A thick disk of 240 MiB held 12. The dry run said 63 s, and the evacuation took 3.

## Cause

The space that an image takes was used for what must be sent.

## Fix

The agent samples the extents of each thick copy, with at most a thousandth of a processor, and reports its data. Plans, forecasts and a stream's first pass use that.

## Test

`room::a_plan_counts_the_data_of_a_thick_disk_and_not_its_space`.

## Cost

Reports have a new field, and the sampling takes at most a thousandth of a processor.
