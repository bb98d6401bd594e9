# The gate of the cluster's version stands at the exits

Date: 2027-01-10.

**The problem.** b108e9c6 had sixteen constants that all equalled 12, and about 30 places that remembered to test one. A model that tested the upgrade from 7fea7fea found five ways past them.
The worst stored a role that older daemons could not read, which left them without orders. Forgetting a gate let the feature through, and no test failed.

## Options

| option | why it was or was not taken |
| --- | --- |
| Keep the constants, and review harder. | The release had been reviewed. Its successor then added two more ungated members within one commit. |
| Check each entry's JSON against the golden schema. | It needs an interpreter of serde's attributes and of Rust's type names in the product, and does nothing for frames. |
| List this release's additions, and refuse those. | Whoever forgets the gate also forgets the list. |
| List the previous release's members, and refuse all others. | Taken. The list is written once for each release, and a serializer that writes nothing finds the rest, in JSON and in frames alike. |

The serializer sees only a type's own name, so types of the same name share their members. `lab/formats` fails if that would hide an addition. The search runs only until `upgrade finish`, or towards an older peer.

The exits are `RegistryUpdate::put`, `HostTaskHandle::new`, a peer's handshake, and `StateFile::raise_format`. Answers to the previous release's command line have their alerts and events translated from the same list.
The frames after a handshake are not searched. An older peer that cannot decode one closes the connection, which is all that a refusal would do.

**What it cannot see** is a member whose meaning has changed, a safeguard that is dropped before its replacement may be used, and a decision that was made once under the old version.
For the second, a member of the protocol may now go only one release after `retired.txt` has listed it.

## An older controller

An agent must not be led by a controller from before its cluster's upgrade, and b108e9c6 does not know that it should refuse such an agent.

- A version in each receipt would let the agent ignore that controller. The controller would still have taken the report in, and would show the host as up.
- A header on each response says nothing about the leader when a follower relays it.
- So an agent that has seen the finish wraps its reports in a form that the older controller cannot decode. That needs no state and no round trip. Later controllers read the version in the wrapper, and refuse in plain words.

The cost is availability. An agent that starts under such a controller exits, and serves nothing until the controller is upgraded.

## The tests

Each story of the API is played a third time, on a cluster of the previous version, which adds about 370 tests that mostly wait.

No running peer can have version 11 any more, but 7fea7fea is the last release that serves a file in place. The tests of those files therefore still begin on it, and their host is down while its cluster finishes the upgrade to 12.
It would have been quicker to put this release's own files in place, but no release has ever left such a copy. The suite builds one more release for that.

These tests went with the code for version 11 that they tested:

- snapshots and a rollout's safeguards being refused before the finish, and a soak that cannot be stored;
- this command line's words for a leader that does not soak;
- a clone of a template that its owner still serves in place;
- a common point's way back to undo files. Their way forward is still tested, from a real 7fea7fea, and from stored files under crashes.
