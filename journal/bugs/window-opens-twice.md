# A window that names the day on which it ends also opens in the following night

Date: 2027-01-10. Found by: independent testing of 7fea7fea. Status: fixed.

## How it showed

`Friday 11pm to 1am Saturday` also patched hosts on Saturday at 23:30.

## Cause

Days were added up wherever they stood.

## Fix

Days after the hours must be those on which the window closes, if there were days before them. Anything else is refused, such as `weekdays 22:00-06:00 and weekends`.
There were two more cases. `nightly Mon-Fri` meant every day, and now means those five. `Sat 24:00-02:00` and `Friday midnight to 2am` opened a day early, and are refused as ambiguous.

## Test

The tables in `api/window.rs`.

## Cost

None. Stored windows are in the clean form.
