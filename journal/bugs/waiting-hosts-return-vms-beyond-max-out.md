# Waiting hosts returned VMs beyond `--max-out`

Date: 2027-01-09. Found by: a review of the documented limits. Status: fixed.

## How it showed

With `--return`, any number of waiting hosts sent VMs home at once.

## Cause

A return needed no place. [Holding returns back](../returns-and-links.md) had been tried, and had cost third handoffs.

## Fix

A waiting host has a place for as long as a VM leaves it. Returns get the free places before any further host goes out, so nothing takes their room. A plan keeps to the same order.
It costs up to a fifth more time. Each row has 60 made-up fleets in the scheduler's model, without a search.

| hosts, fill, `--max-out` | mean forecast, s: before, after | fleets with a third handoff: before, after |
| --- | --- | --- |
| 3, 50%, 1 | 20.6, 20.7 | 0, 0 |
| 6, 50%, 3 | 21.9, 22.0 | 0, 0 |
| 6, 80%, 1 | 72.9, 66.6 | 9, 0 |
| 12, 70%, 3 | 38.0, 46.0 | 0, 0 |
| 18, 70%, 3 | 52.1, 59.1 | 0, 0 |

## Test

The check of every round in `crates/schedule/tests` now counts each host that a VM is leaving.
