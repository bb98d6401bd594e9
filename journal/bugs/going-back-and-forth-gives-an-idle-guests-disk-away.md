# An agent that went back a version and forth again gave an idle guest's disk away

Date: 2027-01-09. Found by independent testing of upgrades. Status: fixed.

## How it showed

A client on TCP said goodbye. Under version 10 a guest then booted on that export. After the next upgrade a second boot was let in.

## Cause

Version 10 leaves `runs.json` as it is, so that still had the goodbye.

## Fix

Until the cluster's version is 11, the file says of every run on TCP that it may have an idle client.

## Cost and remainder

Before `upgrade finish`, a disk that was used over TCP needs `disk attach --new` for a boot on the Unix sockets after any restart of its agent.

## Tests

`a_goodbye_lets_no_boot_in_if_an_older_agent_may_have_run_since` is in `ownership`.
