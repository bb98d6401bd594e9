# A restored registry advises tearing a VM whose standbys have moved

Date: 2027-01-09. Found by: an attempt to break a fix. Status: fixed.

[Reported pins counted](restored-registry-advises-tearing-a-protected-vm.md) only if the record knew of no protection. A backup from before the standbys' move knows of one, on the wrong host.

They now also count for any copy that a provisional record does not name. `vm recover` uses them unless a recorded standby has a newer point.

The test is the story of the same name.

## Cost

Nothing. The pins were already reported.
