# A kept copy that could not be opened vanished from every list

Date: 2027-01-09. Found by: independent testing of recovery. Status: fixed.

## How it showed

An owner's `state` file was damaged, and its older standby was started. The owner's image was kept, but no alert named it, and `disk show` did not list it.

## Cause

`is_gone` took every copy that is reported as missing for deleted. The agent also never tried again to open a retired copy.

## Fix

A copy that cannot be opened is not gone. `copy_kept` gives its image's path and the error, and its agent keeps trying.
A forced start also keeps the retired copies that cannot be opened and may be newer, since their hosts could not spare them at their expiry.

## Tests

`copy_kept_names_an_image_that_cannot_be_opened_and_leads_to_it_once_it_can`, `a_forced_start_keeps_a_retired_copy_that_cannot_be_opened`, and the story `kept_copy_that_cannot_be_opened_is_hidden`.

## Cost

A copy that cannot be opened takes space until an operator discards it, and its agent keeps trying to open it.
