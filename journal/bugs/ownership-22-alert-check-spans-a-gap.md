# Torture's `AlertMissing` check reported correct histories

Date: 2027-01-05. Finding: ownership 22. Status: fixed. Found by the review of 7da652d4.

## How it showed

One long campaign reported a missing lag alert. `lab/defects/reports/alert_check_spans_a_gap.py` records a real standby that catches up between two views, and the checker
reported that history although a dense record showed the alert whenever it was due. The campaign's own history was not kept, so this is its likely cause and not a proven one.

## Cause

The checker took the lag to have stayed above 5 s between any two views that showed it so, however far apart they were, and even if they showed different standbys.
The watcher leaves gaps of up to 2.7 s.

## Fix

The check was wrong, and has been replaced. A lag grows no faster than time passes, so a view bounds what the lag was before it. Each pair of views must now prove by that bound that the
lag stayed above 5 s. If the lag has jumped or is unknown, the views must also be less than a second apart. The limits of 5 s and 2 s are unchanged.

So that this excuses no late alert, the watcher now takes a view straight after `alerts`, and repeats both ten times a second for as long as the alert is missing, up to 3 s.
It used to look again only after up to 2.7 s, and so missed most alerts that were late by less.

## Test

`an_alert_is_missing_only_if_the_lag_cannot_have_dropped_between_the_views` in `lab/torture/src/check/tests`. Half of its cases are correct histories that the old check reported, and half are
late alerts that both checks report.

## Cost

None in the product.

## Attempts to break it

The new check and watcher were read a second time. Every history that the new check reports, the old one reported too. It excuses only views that do not prove a high lag, and the watcher's close views
prove one whenever the lag stays above about 5.2 s. A lag that drops and becomes unknown again within one second could still be reported wrongly.
