# A calm fleet

Date: 2027-01-05. Status: in force.

**Problem.** At 2,000 hosts, an evacuation with admission off raised a lag alert for 75 standbys, and a rolling restart raised 2,044.
The first kind was true but avoidable, and the second was false. Lag must stay an upper bound, so raising the threshold or hiding
alerts for a while after every restart was ruled out.

The changes below were made together, and the figures from the runs that led to them were not kept. So only their joint effect is known,
and it is in [docs/scale.md](../docs/scale.md). `lab/acceptance/tests/acceptance/calm.rs` has a test for the restart and for each end of a link.

## A share of each link

A standby's stream crosses up to three bottlenecks, and each needed a rule of its own.

| bottleneck | what starved the standby | the rule |
| --- | --- | --- |
| the owner's link | The mirrored writes of moves went first, and could fill the link. | Standbys earn one byte for each byte of mirrored writes (`pacing/token_bucket.rs`). |
| a capped rack | A standby's grant followed its stream's rate, which cannot rise above the grant. | It follows what the guest writes, and a standby that is a second behind asks for all that it can get (`moves/grants.rs`). |
| the link into the standby's host | TCP gave the standby no more than each of the moves that came in. | That host reads its moves more slowly once a standby is late (`pacing/downlink.rs`). |

No share is set aside while standbys do not use it, so an evacuation loses nothing to idle ones. The third rule waits for a standby to be
late because an agent is told only what its link can send, and it may be able to receive more. Its first version freed only what the standby
was receiving. It now frees the whole share while the standby is late, since a starved stream receives little.

## Restarts

Lag is the owner's last measurement plus the age of its report. Any gap in the reports of over 5 s therefore raises an alert for every
standby behind that gap, and the work was to keep such gaps short.

- A controller that is stopped resigns and waits for the registry to confirm it, so the next leader does not wait for a lease to expire.
- Followers forward over a few HTTP/2 connections. With a connection for each request, a new leader began its term with thousands of TLS handshakes.
- An agent whose report has failed keeps sending only its changed copies, until a leader asks for all of them.
- Hosts are spread over the controllers, and return to their own within about 20 s. Otherwise a rolling restart herds them all onto one.
- In its first seconds, a leader gives an owner that is still connecting to its standby time to measure the lag. `disk show` waits for that too.
  An owner that never connects raises the alert all the same.

## How we know that lag is not under-reported

The torture rig checks that on small clusters. The fleet's rig now checks it during each trial too (`lab/fleet/src/lag_audit.rs`).
