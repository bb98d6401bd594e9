# An operator's confirmation of a restore is never skipped

Date: 2027-01-04. Status: superseded by [the rule of doubt](rollback.md). The code that it names is in 94616d9.

## The problem

A torture run lost the registry, and then ran `registry new-generation`. A disk's true owner reported
seven seconds late and was not trusted, so the disk stayed frozen. The controllers' logs showed a
generation that began on a host's word, and none that began on the operator's, although the command had
exited 0. The three earlier losses in that run each showed both.

The command reads the generation, and then begins a later one unless somebody has already done so. That
exception keeps several controllers that notice one restore from beginning one generation each. Here a
host's report began a generation between the two steps. Such a generation is unconfirmed, and trusts fewer
reports, so the operator's confirmation was lost.

## Options

1. Mark the existing generation as confirmed. This saves a round of reports, but adds a second way in which
   a generation changes, which every reader of the entry would have to handle.
2. Begin another generation. This is what already happened whenever the operator came a moment later.

We chose option 2. An unconfirmed generation no longer satisfies a request for a confirmed one.
