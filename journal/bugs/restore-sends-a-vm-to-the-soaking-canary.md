# `archive restore` without `--host` can put a VM on a soaking canary

Date: 2027-01-10. Found by a model, testing that day's fixes. Status: fixed.

**How it showed.** A restored VM landed on a canary that nobody had named.

**Cause.** When the controller's first choice lacks room, the command picks a host itself, and knew only of cordons.

**Fix.** The API's hosts say whether they soak, and the command passes over those.

**Test.** The story.
