# Alerts that a proxy redirects count as delivered

Date: 2027-01-10. Found by: independent testing of 7fea7fea. Status: fixed.

## How it showed

No alert arrived, and `tidewater_alertmanagers_failing` stayed 0.

## Cause

Only 4xx and 5xx counted as failures.

## Fix

Only a 200 that is no web page counts, so a proxy's form to log in is a failure too. The log names where a redirection led. It is not followed, because the request may carry the controller's certificate.

## Test

The story.

## Cost

None.
