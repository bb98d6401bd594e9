# What one host may make another do

Date: 2027-01-04. Status: in force.

TLS says which host is calling. Reading the code as the holder of one host's key showed four ways to more than that
host's own disks. Each has a story in `lab/acceptance` that failed when its fix was taken out. No option here was measured:
they differ in what they allow, not in speed.

## Forwarding

Any host could open a forwarded session to any disk. Yet any agent must offer `follow/` to a guest that has the disk's
certificate, with no command beforehand.

| option | why not, or why |
| --- | --- |
| only hosts that the record names | needs a command before each guest connects elsewhere |
| the forwarder passes on the guest's certificate | a certificate is public: any copy of that file would be a key |
| **and the signature from the guest's handshake** | chosen: under TLS 1.3 only a host that the guest connected to has it |
| and the handshake's transcript, which names that host | would stop replay, but rustls gives a server only the transcript's hash |
| tunnel the guest's TLS to the owner | the guest would have to reconnect at every handoff |

A voucher is checked again at each move. Checking a guest's expiry then would stall any VM that outlives its certificate, at
the moment that its host is evacuated. So a guest's is judged as of its last valid second. An operator's opens every disk, and
gets no such grace.

## The verdict

After "go" the source took the destination's copy of the record as news. A forged one had it delete its old copy. Asking the
registry instead would add a round trip to the pause. So the source applies the commit to the record that it already has, and
takes from the verdict only who won, which the destination could have made true anyway.

Two wrong guesses. The first version took the verdict's version number, within a margin, so that late news could not undo it;
but that deafened the source for as many changes. News is now ordered by epoch first. And the first test passed without the
fix, since the liar committed before it lied and the truth arrived first.

## An overstated epoch

A stream is stopped by a fence above its epoch. An owner that greeted with epoch 2^64 - 1 kept its stream through a promotion,
and was still being answered by the new owner. A stream now counts as having no higher an epoch than the record showed.

## A restore that never happened

A host proves that the registry was rolled back by knowing a later revision, and the records are then mended from what hosts
report. So any host could announce a restore, report a copy of any disk with a high epoch, and be made its owner. Demanding an
operator's word would lose the detection of rollbacks that nobody announced. Instead such a generation is marked as hearsay,
and in it an owner that still serves is believed over a challenger. What is left is in `docs/security.md`.

That rule at first lost stale copies: if the whole registry was gone and the new owner reported first, the former one was a
stranger to the rebuilt record. No host can make a record vanish, so a record that was rebuilt in this generation takes in any
copy that claims no later epoch.

## What the fuzzers found

A staged edit that ended before it began, and a peer's checkpoint number of 2^64 - 1, each overflowed. And redb trusts a file
that was closed cleanly, so a damaged one panicked at the first write; the store now has it checked on opening. That showed only
once the target closed its sample file before copying it: a file copied while open is checked anyway.

After those fixes every target ran for ten minutes, twice, and found nothing. The second time, at commit 6cafbf8, one core
each on a shared machine:

| target | runs | target | runs |
| --- | --- | --- | --- |
| `nbd_server` | 18,680,882 | `inbound` | 416,720 |
| `nbd_client` | 14,918,652 | `outbound` | 441,091 |
| `greeting` | 12,992,686 | `volume_files` | 602,967 |
| `frames` | 22,768,410 | `registry_file` | 161,904 |
| `registry_entries` | 9,831,867 | | |

`outbound` drives the sender's state machine, not the task around it. A guest's virtio rings have tests with noise, but no
target.
