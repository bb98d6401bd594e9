# The previous command line could not list alerts

Date: 2027-01-10. Status: fixed. Found by a model, testing the upgrade from 7fea7fea.

**How it showed.** After `upgrade finish` a rack died, and the previous release's `tidewater alerts` exited 3, because it did not know `hosts_silent`.

**Cause.** The [translation of new kinds](review-1023-old-command-and-new-kinds.md) had its own list of them, and was deleted when that list became empty.

**Fix.** Each kind that [the previous release lacks](../additions.md) is translated, with no list of its own. Its events are left out.

**Test.** The story, from b108e9c6. Version 13 adds no kind, so it cannot fail between those two, and a unit test of `http/old_commands.rs` stands in with a kind that it calls new.
