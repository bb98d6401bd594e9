# An operator who read the metrics of a host that had been taken over gave it every disk

Date: 2027-01-05. Finding: security 10. Status: fixed. Found by the review of 7da652d4.

## How it showed

The host served `/metrics` itself, and kept the signature from one scrape with an operator's certificate. It showed that to another host as a client certificate proof, and read a disk in which it had no part.

## Cause

A proof is the signature of any TLS handshake. It does not say which server or port it was made for, and an operator's opened every disk.

## Fix

Only a guest's certificate makes a proof, which the one function that verifies proofs enforces. Tying a proof to the NBD port would not have been enough: the server chooses all of the handshake
that could say so, and a host that an operator uses for one disk would still get all the others.

## Test

`security::hosts` in `lab/acceptance` now expects an operator's proof to be refused like a viewer's, and `lab/defects/security/metrics_scrape_opens_every_disk.py` passes. Two tests had demanded the hole:
that one, and the test in `security::guests` that opened a disk as an operator through a host with no part in it. The latter now expects a refusal there, and success once the host has a part. A third test checked
that an operator's proof ended with its certificate, and has gone, because such a proof is never valid.

## Cost

An operator's certificate opens `follow/` only on a host that has a part in the disk. Elsewhere it is refused with a message that names the ways in.

## Attempts to break it

An agent of version 8 still forwards an operator's proof. The owner ignores that, and serves the host if it has a part in the disk. The changed tests were read a second time: each now demands a refusal where it
demanded the hole, and the test that has gone checked the expiry of a proof that is now never accepted.
