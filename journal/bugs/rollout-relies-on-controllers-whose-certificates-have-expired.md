# A rollout relied on controllers whose certificates had expired

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

The leader's host was handed out, and nobody could connect to the other two controllers.

## Cause

The leader probed them over connections from before the expiry.

## Fix

Each probe makes a new connection. That costs a handshake a second for each controller, or five while such a host is out.

## Test

The story `security/rollout_relies_on_controllers_whose_certificates_have_expired.py`.
