# A standby on an unmounted drive was said to have lost its data

Date: 2027-01-09. Status: fixed. Found by independent testing of the core.

Commands said of a dead owner's standby that it "has lost its data" and has "no recovery point yet". It had every flushed write, on a drive that was not mounted.

The report of a copy that cannot be opened names no point, and that was taken for a copy without one. Guards still do not rely on such a standby.
But it is now shown as `behind` by an unknown time, and refusals say why it cannot be opened.

The test is `a_damaged_standby_keeps_its_files_while_no_owner_can_send_it_again`.

## Cost

Nothing. Only what the commands say has changed.
