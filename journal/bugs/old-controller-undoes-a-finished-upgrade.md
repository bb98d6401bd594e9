# An old controller undid a finished upgrade

Date: 2027-01-10. Status: fixed. Found by a model, testing the upgrade from 7fea7fea.

**How it showed.** A lost registry was restored from before the upgrade, on a machine that still had the previous release. The cluster went back a version, and a move then lost a snapshot.

**Cause.** An agent replaced its standing with whatever a receipt brought, and reported to any controller that admitted it.

**Fix.** An agent takes no standing of an earlier version. Once it has seen the finish, its reports have [a form that an older controller cannot decode](../additions.md#an-older-controller). Its host then counts as down until that controller is upgraded, and an agent that starts meanwhile exits.

**Test.** The story, from b108e9c6, and `upgrades::a_host_that_has_seen_a_later_upgrade_is_not_led` in the API's tests.
