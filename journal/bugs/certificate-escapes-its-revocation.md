# A certificate could escape its revocation

Date: 2027-01-09. Status: fixed. Found by an audit of the documents.

A revoked operator deleted a disk in two ways.

**Its issuer's clock was ahead.** A revocation by name covers what was issued until then. The leader now remembers each caller's certificate that is dated in the future, and adds its serial number.
One that the leader has not seen and that `--authority` does not list still escapes. It has the same bytes as one that is rightly issued later, which must work.
That was filed as a limit, and a second reader found the argument wanting. It holds only while a replacement is told apart by its date alone. A revocation by name could demand the authority's list, or refuse that name until an operator
has named the replacement's serial number. Since 2027-01-10 the name [is barred](../barred-names.md), which closes the story's `skew unseen` for every role but a host's and a guest's.

**The registry was lost with no backup.** The new one could not check the agents' proofs, and only raised an alert. It now takes their word during its first ten minutes, for revocations that are older than itself.
Taking it always was not chosen, because any host could then lock the operators out at any time. In those minutes a host can still have older certificates revoked, and a new one then has to be issued.

The test is the story `security/certificate_escapes_its_revocation.py`, with `skew` and with `lost`. It now admits the new certificate with which it ends, and tries the old one again afterwards.
