# One controller's wrong clock silenced a share of the hosts

Date: 2027-01-06. Finding: review 442. Status: fixed. Found by a tester of the core, in session 3.

## How it showed

A follower's clock was two years ahead, so it rejected every certificate as expired. Hosts that asked it stayed with it, and never asked the sound leader. With `--failover-after`, their guests were fenced.

## Cause

As in [review 441](review-441-rejected-certificate-passes-for-a-refusal.md), a TLS alert was a final response. It ended the pass over the controllers, and made its sender the preferred one.

## Fix

A client goes on to the next controller after a rejection. The request is refused only if all of them reject the certificate.

## Test

`a_controller_that_rejects_the_certificate_does_not_speak_for_the_others` in `crates/api`, which was seen to fail without the fix.

## Cost

While one controller is down, a command with a bad certificate exits 3 instead of 1, and an agent with one keeps trying instead of exiting. Their messages still name the rejection.
