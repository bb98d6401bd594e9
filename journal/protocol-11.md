# Raising the protocol to 11

Date: 2027-01-09. Status: in force.

**Problem.** The fixes after 805ffc35 add fields to reports and to the registry, and checksums between agents. A controller of version 10 stops at an entry that it does not wholly understand, and its agents would misread the checksums. So the two cannot share a number.

**What follows.** Only consecutive versions work together, so no peer has version 9 any more, and the checks for the features of version 10 are deleted. Stored data must still open. A registry of version 9 opens after 805ffc35 has finished its upgrade, and a host's files open directly.

## The tests that began on 14f354d1

About 70 tests and stories need a file that version 9 imported in place. They kept it there by never finishing the upgrade, which this version cannot do.

| way | why not |
| --- | --- |
| Leave no room for the new image. | It raises an alert, and changes the stories that are about full drives. |
| Stall at a crash point. | A stall holds one thread once, and the stories restart their agents. |
| Run the whole cluster on 805ffc35 in between. | That release copies the image before this one starts. One test of stored data does this. |

So only the registry passes through 805ffc35, with `upgrade finish --skip-down-hosts`, and a debug build holds the files in place while `TIDEWATER_HOLD_AT` says so. No assertion of those tests has changed.

These tests had version 9's own rules as their subject.

| test | now |
| --- | --- |
| Features of version 10 are refused until its upgrade is finished: labels, stored orders, migrations, restores and imports. | Deleted. The rolling upgrades instead require that guests migrate at every stage. |
| The command line of version 9 is given only kinds that it knows. | Deleted with that code. Its story now runs 805ffc35's command line. |
| Agents of 7da652d4 are refused, but serve until they are upgraded. | Deleted, since no agent of version 9 can meet this controller in a supported upgrade. The controller's tests require the refusal, and that build's files must still open. |
| The last release refuses this one's files. | The file format is the same, so it must open them and serve every write. 14f354d1 must refuse them, and change none. |
| Intents in the form of version 9 are migrated. | The test writes that form itself, because no controller makes it any more. |
