# A vhost-user client without protocol features got no answers

Date: 2027-01-09. Found by independent testing of the clients. Status: fixed.

## How it showed

A scripted client did not accept `PROTOCOL_FEATURES`, and its requests hung. No real client is known to do that.

## Cause

Only `SET_VRING_ENABLE` enabled a ring, and such a client may not send it.

## Fix

Its rings are enabled as they start, as the protocol says.

## Tests

`vhost_client_without_protocol_features_gets_no_answer.py` is played by `scripts/test`.

## Cost

Nothing.
