# A join could not be repeated after the authority had failed in the middle of it

Date: 2027-01-05. Finding: security 15. Status: fixed. Found by the review of 7da652d4.

## How it showed

The authority failed to store a token's redemption. The same request was then told that the host already had a certificate. A request that lacked a key had the same effect.

## Cause

Each certificate was listed as issued when it was signed, which was before the redemption was stored.

## Fix

The authority signs all the certificates, stores the redemption, lists them, and only then answers. A repeated request lists them again. So a failure leaves either nothing, or a redemption that the same keys can finish.

## Test

`a_join_can_be_repeated_after_the_authority_has_failed_in_the_middle` in the tests of `join`, and `lab/defects/security/interrupted_join_cannot_be_repeated.py`. Each was seen to fail without the fix.

## Cost

None. No file has changed its format.
