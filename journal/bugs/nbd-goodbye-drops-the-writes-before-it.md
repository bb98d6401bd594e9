# A goodbye dropped the requests before it

Date: 2027-01-09. Found by independent testing. Status: fixed.

## How it showed

libnbd sent 2,000 writes and a goodbye, and closed its sending side. Most of the writes got no answer.

## Cause

A server that had no room to read took that close for a hang-up.

## Fix

It probes the client, as it does after a goodbye that it has read, and goes on unless that brings a reset. The order of connections still keeps a dead client's writes from landing over a successor's.

## Cost and remainder

A client on TCP that dies while the server is full is noticed one round trip later.

## Tests

`every_request_before_a_goodbye_is_answered_even_if_the_server_was_full` is in `nbd`.
