# A plain client from before an upgrade did not count as the writer

Date: 2027-01-10. Status: fixed. Found by a model, testing plain exports.

**How it showed.** A client wrote through another host than the owner before and after `upgrade finish`. A second address was then let in, and the first was locked out.

**Cause.** The cluster's version was looked at once, when the client's route was made, and routes from before the finish did not carry an address.

**Fix.** Every route carries the address, since every running peer takes it. Version 13 also names each connection, so a route from before the finish is made anew.

**Test.** The story, from b108e9c6. Its case `lost` needs that new route.
