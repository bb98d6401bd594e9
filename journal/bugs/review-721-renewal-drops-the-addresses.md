# A renewed certificate lost its addresses

Date: 2027-01-06. Finding: review 721. Status: fixed. Found by a tester of the operator's tools, in session 4.

## How it showed

An operator issued a host's certificate into the same directory, as the alert and the documents advise. That exited 0, and no guest could connect to the host any more.

## Cause

Without `--address`, a certificate named only loopback.

## Fix

It then takes the addresses of the directory's certificate, if that has the same role and name.

## Test

`a_renewed_certificate_keeps_its_addresses` in the transport's tests, which was seen to fail without the fix.

## Cost

None.
