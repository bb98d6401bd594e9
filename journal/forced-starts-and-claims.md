# An owner cannot be forced to start while another host claims a later epoch

Date: 2027-01-04. Status: superseded by [the rule of doubt](rollback.md). The code that it names is in 94616d9.

## The problem

In a torture run a disk went from cedar (epoch 91) to ash (92) to birch (93), ash's copy was deleted, and the
registry was lost. The record was rebuilt from cedar, which waited for ash. Birch returned 7 seconds late. Only
hosts had told of the restore, so its claim was not trusted, and `registry_frozen` asked for an operator.
`disk force-start` was accepted all the same, and the guest lost sight of flushed writes that a healthy host held.
The command asked only whether the owner waits. The documents told the operator to look at the alerts first.

## Options

1. Refuse while the disk is disputed. This misses a trusted claim that the next round of repairs has yet to
   adopt, and a claim in a rollback that nobody has noticed.
2. Refuse while a host that is up reports a later epoch. A claimant that restarts at the wrong moment would
   then let the command through.
3. Refuse while the last report of any registered host has a later epoch, in a copy that is not kept.

## The decision

We chose option 3. The operator ends the claim with `registry new-generation`, which adopts the copy, or with
`host remove`. A dishonest host can therefore delay a forced start, but only until it is revoked and removed. The
check reads every reported copy, about 80,000 for 40,000 disks with standbys. It runs once for each command, and
its cost was not measured.

The claimant's copy is not in the record, so `disk show` does not list it. The refusal names it, and so does
`registry_frozen` or `copy_unknown`. An agent deletes only a copy that the record discards or a tombstone covers,
and neither applies to this one.

## What remains

Reports are not stored. A new leader knows nothing of a claimant that has been down since the election.
