# A full etcd raised no alert

Date: 2027-01-05. Finding: upgrades 2. Status: fixed. Found by the review of 7da652d4.

## How it showed

With etcd at its quota every change failed, while `alerts` was empty and `/healthz` said ok.

## Cause

The store's health was judged by reads alone, which a full etcd still answers.

## Fix

etcd's alarms count among the store's troubles, so the leader raises `registry_unhealthy`. A full etcd also grants no lease, so there may be no leader. Every controller's `/healthz` therefore fails too.
The runbook says how to recover.

## Test

`etcd::a_full_etcd_raises_an_alert_and_fails_the_health_check` in the controller's API tests, and `lab/defects/upgrades/full_etcd_raises_no_alert.py`. Each was seen to fail without the fix.

## Cost

Each controller asks etcd for its status once a second.
