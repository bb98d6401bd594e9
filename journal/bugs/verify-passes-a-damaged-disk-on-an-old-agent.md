# `disk verify` passed a disk that an old agent had not read

Date: 2027-01-10. Status: fixed. Found by a model, testing the upgrade from 7fea7fea.

**How it showed.** With a new controller and an agent of 7fea7fea, `disk verify` said that a disk without a replica had no damaged block. It had one.

**Cause.** Version 12 gave an old task a new meaning, and the controller assumed it of an agent of version 11.

**Fix.** No running agent can have version 11 any more. No schema can see such a change, so CONTRIBUTING.md forbids it, and the story asks an agent of the last release.

**Test.** The story, from b108e9c6. The same mistake between versions 12 and 13 has [its own](revert-trusts-an-older-agent.md).
