# An empty folder could not become an archive

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** `archive init` blamed the key.

**Cause.** A console's folder is an empty object, which counted as contents.

**Fix.** Empty objects are passed over, and any other is named.

**Test and cost.** The story.
