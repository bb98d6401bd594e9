# An offline migration fences another VM while the source's libvirt service is down

Date: 2027-01-06. Finding: review 621. Status: open. Found by a tester of the fix of review 580, in session 3.

## How it showed

The domain was shut off, and its stored definition had a disk that another VM was using. Its migration fenced that VM.

## Cause

`expect_no_other_guest` applies only if the source reports the domain as shut off, and so skips its check when there is no report.

## What is left to try

No fix has been tried, because it was found after the code had been frozen. The hook could wait for that report whenever a guest there uses one of the disks, but a live migration would then need the source's service too.
