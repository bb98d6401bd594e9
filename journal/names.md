# The code uses the field's ordinary words

Date: 2027-01-04. Status: in force.

The first version had about 130 names that were private metaphors, and its comments took them for granted. A storage engineer who
searched for backpressure, token bucket or range lock found nothing. A longer glossary would have left that cost with every reader,
so the names were changed instead. The operator's JSON, metrics, crash points, registry keys and paths keep their spelling.
The fields of stored records and of the agents' messages kept theirs until 2027-01-05, when those formats got new version numbers for other reasons.

The public names were changed with the compiler's help. Each definition was marked as deprecated, and exactly the places that the
warnings named were rewritten. A textual replacement could not have told the five types called `Answer` apart. The method made one
known mistake: a rule that matched by name alone gave an unrelated field of the orders a name about certificates.

Journal entries from before this date were left as they were written. The tables below translate their words.

## Ownership

| old word | now |
| --- | --- |
| swap, to swap | compare-and-swap (`cas` in names). "The owner and standby swap roles" becomes "exchange roles" |
| verdict | the result of the compare-and-swap; in the controller's restore logic, the outcome of a lost compare-and-swap |
| prize, bid | target epoch; a request for an epoch |
| "go", to say "go" | the cutover message; to send the cutover. The handoff is the whole procedure, and the cutover is its last message |
| custody; custodian | the ownership state machine; the handoff target |
| memory (of a copy), to remember | its durable epochs; to persist |
| standing | validity |
| seize, seizure | fail over, failover (forced, from a silent owner). A promotion is the operator's command |
| supplant | promote the rebuilt copy |
| enrol | mark the standby as in sync. "Enrollment" is only the name of the state machine that does so |
| let go (of a move) | release the hold |
| reign | the owner and its epoch |
| holder | copy location (host and copy id), or just "the copy". "Holder" is only for a certificate, a lease or a lock |
| record | disk record, at its first use. Elsewhere say "log record" |
| tally | move statistics |
| continuity; unbroken since | write session; no writes lost since |
| unborn, born, birth, conceive, stillbirth | uninitialized, initialized, creation, build a new record, failed creation |
| rival | possible owner (after a restore) |
| tenure; departure | local role; outgoing move |
| heir; bequest; debts | standby seed; exported standby state; the standbys' backlogs |

## The data path

| old word | now |
| --- | --- |
| edit | write operation, or "write" (it includes trims and zeroing) |
| weight | cost in bytes |
| brake, to hold back; ceiling | backpressure, to apply backpressure; backpressure limit |
| lockstep, in step | synchronous replication, waiting for the sync standby's acknowledgement; in sync |
| heat, warm | write heat map, record a write |
| exclusion; steadily | range lock; under a read lock |
| the stage | the staging log (owner), the staging area (standby). The verb "to stage" stays |
| feed, fed | mirror queue, queued |
| view (of a peer); ledger | peer tracker; resume state. In lab/, a ledger stays the record of a guest's writes |
| owed | unreplicated, "not yet replicated". "Unsynced" means only "not yet made durable by a sync" |
| sweep, swept; frontier; horizon | first-pass scan, scanned; scan cursor; durable cursor |
| cut; settlement | begin a checkpoint, pending checkpoint; checkpoint delta |
| point | recovery point |
| frozen (reader), freeze | snapshot reader, open a snapshot. "Frozen" stays only for the registry after a restore (`registry_frozen`) |
| fold | apply to the image |
| resign; assume | become the owner; become a standby |
| to witness (on an agent) | bump the durable sequence number |
| a witness, witnessed | high-water mark; "a controller or replica that saw the copy at a later position" |
| opening | open id; "each time that the copy is opened" |
| mend | sync if the write raced with write-back; otherwise repair |
| pledge | reservation |
| hurry; elsewhere | ask for staged writes to be applied now; on a blocking thread |

## Mirroring and pacing

| old word | now |
| --- | --- |
| level | caught up |
| run-up; squeeze | pre-sync; final throttle |
| wishes; gauges | mirror configuration; mirror statistics ("gauge" is only Prometheus's) |
| welcome; greeting; wish; answer | receiver's hello; peer hello (the exchange is the handshake); peer request; response |
| flight; meaning | in-flight frames; action on acknowledgement |
| rest, resting | idle |
| stretch | coalesced write; otherwise range, or period |
| turn | planning round (a stream); permit (a semaphore) |
| discovery; lookout; sighting | bandwidth estimation; socket sampler; delivery sample |
| link (the type) | token bucket. "Link" is only the network link |
| census; pack | member count; compress |
| strain, strained | device pressure, under pressure |
| concession; arrears; habit | reduced target; deficit; window of the moving average (EWMA) |
| outrun; trails the guest | writes faster than the stream sends; replication lag, in bytes |

## The agent and the controller

| old word | now |
| --- | --- |
| briefing; news | cached record; record cache (agent), catalog change (controller) |
| overhear | update from a peer |
| hear, hearing, heard | receive (or apply) a report, report ingestion, reported |
| obey; align; insist; believe | apply; reconcile; retry until it succeeds; validate, or trust |
| intake | inbound stream (agent); request reader (nbd) |
| doorman; shelf; follower | peer authorizer; copy store; owner proxy. "Follower" is only a controller that is not the leader |
| errand; commission | host task; its handle |
| doubt | evidence of a restore, suspected restore |
| testimony; credit; on hearsay; bear out | post-restore report; trust in a report; unconfirmed; confirm |
| distrust; relieve | invalidate the restored state; replace a spent replica |
| presence; footing | host status; reported position |
| stir; bell, ring; digest | wake-ups; subscribe, notify; apply changes |
| venue | where a request is routed |
| duties; upkeep; housekeeping | background tasks; reconciliation; garbage collection |
| the controller's mirror, mirrored | registry watch, cached |
| lobby; seat | handshake limiter; permit |
| voucher, to vouch | client certificate proof, to prove |
| gathering | reading with a low-water mark (`SO_RCVLOWAT`) |
| notes; stamp; severed (vhost) | inflight region; write session id; has lost writes (a guest), must be disconnected (a connection) |
| patience | timeout |

## One meaning for each word

| word | means only | for the other senses write |
| --- | --- | --- |
| claim | an owner takes the next epoch | copy batch (blocks); reservation (space); assertion, or report (what a host says) |
| commit | a registry transaction takes effect, including the destination's commit of a handoff | apply (a staged batch); seal (a recovery point) |
| settle | do not use | complete (a checkpoint); quiesce (vhost rings); reset to the last recovery point; resolve; release |
| mirror | replicating a disk's writes to a peer | cache, watch |
| batch | a group of staged writes with one sequence number | copy batch, in full, for blocks that are read for a peer |
| throttle | slowing bulk copy or a guest on purpose, always with its subject: device throttle, final throttle | backpressure (the mechanism that delays a guest's writes); rate limit (a link) |
| stage | to put a write into the staging log or area | phase, or step (a plan's `MoveStage` excepted) |
| progress | always with its subject: a standby's, a move's | state (of a host task) |
| memory | RAM | durable epochs |
| answer | the verb | response, reply or result |
| restore | the registry is put back from a backup | roll back (a host's data directory); recover (a disk, or after a crash) |
| sync | making data durable (`fsync`); and the fixed phrases "sync standby" and "in sync" | replicate, catch up |
