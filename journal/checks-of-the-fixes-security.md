# Checks of the fixes to certificates and rollouts

Date: 2027-01-10. Status: a record. The checker wrote none of the code that it began with.

## The replaced fault tests

Two were looser than the new rule. Torture and the trial `fleet` excused a patched host's failure by any fault of a controller, and torture by a clock's jump too. Both were tightened.
The others were as strict: the stories of postdated and revoked keys, of a restored rollout and of exit 1, the trial `security`, and the tests of the dashboard, the API and forced starts.

Torture itself was wrong in one respect. Its guests never followed the advice of a refusal for their certificates' dates, which a controller's fast clock can cause ([reused-names.md](reused-names.md#what-is-left)). They now do, once for each disk.

## What was found

- [A removed host's certificate passed for its successor](bugs/removed-host-poses-as-its-successor.md).
- An empty registry took every name for new although its hosts had known another, and an agent's restart hid a postdated certificate that it had seen. Both [opened a namesake](reused-names.md).
- [A healthy rollout was stopped](bugs/healthy-rollout-is-stopped.md) in two ways.
- The dashboard's page of events could outgrow its bound. It now shows 100 at a time.

## What held

- The trial `security`, and the seven stories of the trial `fleet` that have rollouts, with one seed each.
- Two rollouts at once, through an upgrade with old and new controllers side by side, `upgrade finish`, changes of leader, a cold start, pauses, skips, retries and restarts of agents.
- Removing a member of etcd while disks were being created, refusing to remove a second, rotating a member's key, and a certificate from a restored authority.

Windows, the backup script, a move's figures, the search for seats and the alerts were only read, apart from their own stories.

## What is left

The leader keeps a host's postdated certificate only in memory. It escapes `host revoke` if the leader changes, the host is not heard again, and the revocation still comes before the certificate's date. This was read, and not reproduced.
