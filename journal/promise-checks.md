# The runs of the check of the promises

Date: 2027-01-05. Status: in force.

Each section is one run of `scripts/check-promises`, with its result for each of [the promises](../docs/promises.md). The newest is last.
`--record` writes a section's lists, and whoever ran it adds below them what each report turned out to be. "Held" speaks only for that run.
A test is one judgement, such as one read or one command, so a promise with few tests has had little scrutiny.
A name such as "controller 2" is that of a known defect, whose script is in that folder of `lab/defects`.
