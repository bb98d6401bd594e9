# An agent that the cluster refused had already converted its files

Date: 2027-01-05. Finding: upgrades 4. Status: fixed. Found by the review of 7da652d4.

## How it showed

An agent that was two versions ahead was refused, and the version that the message named then refused the files.

## Cause

A drive was converted as it was opened, before any controller had been heard.

## Fix

If any of its drives has an older format, an agent first asks whether the cluster admits its version. It sends a report that has nothing but the version, which controllers of every version check first.

## Test

`upgrades::a_new_agent_converts_nothing_until_a_controller_has_admitted_it` in `lab/acceptance`, and `lab/defects/upgrades/refused_agent_converts_its_files.py`. Each was seen to fail without the fix.

## Cost

The first start of a new release serves nothing, not even a standby's export or the metrics, until it reaches a leader. Its own disks needed a controller to start in any case.
