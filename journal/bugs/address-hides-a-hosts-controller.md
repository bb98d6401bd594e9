# A rollout hands out the only controller's host, if that has over 64 addresses or the controller advertises a name

Date: 2027-01-10. Found by: independent testing of 7fea7fea. Status: fixed.

## How it showed

The host of the only controller was patched, without `--allow-controller-outage`.

## Cause

An agent cut its list of addresses at 64 without saying so, and sent an empty one if it could not list them. The leader compared a seat's name with those addresses as text.

## Fix

One type, `Place`, now says whether a host may be where an address leads. Names are looked up in each survey, and keep their last addresses while that fails. A name that is the leader's own, or leads to its loopback,
also matches by the id of the boot. A list may have 4,096 addresses, and a full one matches every seat. No host is safe before a leader's first survey.

Matching the leader's own interfaces was rejected, because every host has the same address on `virbr0`. A turn now stores only the seats' addresses, since 30 long lists would not fit into one transaction.

## Test

The two stories.

## Cost

One lookup a second for each seat that has a name. A controller behind NAT is still not found, as the promise says.
