# Checksums that last

Date: 2027-01-10. Status: in force.

## The problem

[Checksums](checksums.md) were made anew whenever keeping them was awkward: on a full drive, after damage to their log, and for every new image. Each time, damage that nothing had read became data. Testers showed all three with one flipped bit and an ordinary event.

## The options

Only the chosen ones were built, and none of their costs has been measured. The syncs are counted from the code.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What does a full drive do to the log? | It takes from the upper half of the reserve, and is summarized before it has used a quarter of that. | An entry that is stored ahead, and gives up the regions written from then on, loses most of a busy disk. The tester's own flipped bit lay in such a region. Refusing the write would fail writes that have been acknowledged. |
| How does the log survive damage? | A twin with the same records at the same offsets, which is not synced. | A synced second log adds a sync to each opening of a region, and goes out of date under the previous release. Skipping the damaged record is unsafe, since nothing says which blocks it had, and their outdated checksums would have them "repaired". |
| When is the twin read? | Only where the log proves that it had a record. | Taking the longer of the two would lay a newer twin over a restored log. |
| How do checksums reach a new drive? | The new image hashes what it is given, which a checked read has just returned. | Copying the table serves only a change of drive, and needs rounds of its own. |
| Where does damage beyond its list go? | Into runs, which keep their checksums through a power cut. | A list without a limit is written whole at each settling. |

## What it costs

A commit takes no further sync. Each record of `sums.log` is written a second time into the page cache, and a disk with a log writes such records only as it settles.
An evacuation to another host does the same, and nothing else. A change of drive hashes its data once more as it writes, no longer reads the whole image afterwards, and has up to five more syncs in its pause.

## What a power cut still hides

A lone disk opens a whole region for a write, so a power cut costs that region its checksums. [The proof](limits.md#a-power-cut-hides-damage-in-open-blocks) covers only the blocks that were being written. These ways to close the rest were considered, and none was built.

- **Opening single blocks** costs two syncs for each first write to a block, which is every write of a scattered load.
- **Opening small regions until a guest has used a few** would pass the story, and leave every busy disk as it is.
- **Taking a block for damaged if it differs from its old checksum in one bit** fails a guest's own write of one bit, as to a bitmap.
- **A log for every disk that is written** does close it, down to the last 2 s. A lone disk wrote large blocks at more than three times the rate of one with a log and an async standby, and its writes would be acknowledged before the drive has them.
  That is the fix to try, and it changes what most tests of lone disks assume.
