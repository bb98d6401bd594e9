# A retype that failed left the volume without its standby

Date: 2027-01-09. Found by independent testing of the platforms. Status: fixed.

A volume was retyped from a sync standby to an async one while no host could take a standby. Cinder still showed the old type, but the disk had neither its standby nor its limit.

The driver set the limits, removed the standby, and only then asked for the new one. `PUT /v1/disks/DISK/standby` now makes that exchange in one update, and the driver sets the limits after it.
Changing the mode in place would save the new seeding, but agents and their models assume that a standby keeps its mode. If the controllers fail between the two requests, the limits stay the old type's until the retype is repeated.

The test is `a_standby_gives_way_to_one_of_the_other_mode_only_if_that_has_a_host` in `lab/acceptance`.

## Cost

The API has one more call. A retype to the other mode still seeds a new standby.
