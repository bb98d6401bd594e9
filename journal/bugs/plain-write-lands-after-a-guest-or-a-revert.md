# A dead plain client's write landed over an attached guest's, or after a revert

Date: 2027-01-10. Found by a model, testing clients. Status: fixed.

**How it showed.** A client was killed with a write in its machine's send buffer, or on a congested path between two agents. The disk was attached, written and detached, or it was reverted. The write then landed.

**Cause.** The gate refused plain writes only while the disk was attached or being reverted. Connections were ordered only among the plain ones.

**Fix.** A plain connection gets a number as it is opened: the disk's latest attachment and its count of reverts, both of which every copy stores. The gate refuses its writes once either has risen, and its reads after a revert.
A connection that is opened during an attachment or a revert never writes, since its write could be just as late.

**Test.** The model in `ownership/tests/plain_writer.rs` finds both without the numbers. The torture rig's checker now lets such a connection be refused, and its guests leave one after 100 refusals.

**Cost.** A tool that stays connected through an attachment must connect again in order to write. Protocol 13 carries the number. Until the upgrade is finished, a forwarded connection gets a new one with each route.
