# A client on another machine waited for ever for a dead agent

Date: 2027-01-09. Found by a review of the known issues. Status: partly fixed.

## How it showed

QEMU waited for a reply when its agent died, and the reset was lost. It never reconnected.

## Cause

Such a client sends nothing unless it has TCP keepalive. [The new agent](review-1310-guest-on-tcp-did-not-reconnect.md) reset only the clients on its own machine.

## Fix

An agent stores its connections from other machines in `clients.json`. The next one resets them, and repeats that for half an hour. `disk attach` also says that such a client needs keepalive.

## Cost and remainder

Each such connection syncs a small file as it begins and ends, for which it does not wait. A client that dials just as the agent dies is in no list, and nor is one that a live agent has dropped during a partition. Those still need keepalive.

## Tests

`remote_client_waits_for_a_dead_agent.py` is played by `scripts/test`.
