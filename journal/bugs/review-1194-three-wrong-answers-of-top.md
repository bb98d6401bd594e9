# Three wrong answers of `top`

Date: 2027-01-08. Findings: reviews 1194 to 1196. Status: fixed.

- Every queued move was said to wait for its turn, even one that no host had room for, and `top` showed that instead of the reason (1194). The leader now keeps the planner's reason itself, and not only its text.
- `top --host` chose the disks from that host's own figures. So it left out a disk whose requests never reached it (1195).
- Requests were judged by the disk's present owner. For a few seconds after a handoff, local ones were blamed on the path (1196). They are now judged by where they were served.

The story is `moves/top_misleads.py`. Only the last has a test in the suite, in `controller/disks/load.rs`.
