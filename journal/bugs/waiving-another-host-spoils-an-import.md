# Waiving another host spoils an import, and removes its file

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

The registry restarted during `disk import --move`, and an unrelated host was waived. The new disk was written off, and the agent removed the operator's file.

## Cause

The roll call feared that the waived host had the disk. The agent took the epoch of a written-off record for the import's success.

## Fix

A first copy that is still being made, or that is in no doubt and has never won an epoch, shows that no other host has the disk. The file stays for as long as no host is known to have owned the disk.

## Tests

`a_creation_that_its_host_shows_to_be_unfinished_outlasts_the_waiver_of_another_host` shows it, and the model of roll calls checks the rule. The story is `waiving_another_host_spoils_an_import`.

## Cost

The operator's file keeps its space for as long as no host is known to have owned the disk.
