# An agent that did not own its data directory called its drive failed

**Found by** independent testing of [the rule for giving up a copy](../survivor.md), which had caused it. No release has it.

**How it showed.** With a directory that root owns and the agent's group may write, a standby's evacuation never ended, and `copy_error` fired for a sound owner.

**Cause.** The probe of a drive set the directory's time to a given value, which only its owner may do. That error used to be logged, and now counted as a fault.

**Fix.** The probe asks for the present time, which needs only the right to write.

**Test.** The story, which the suite plays.

**Cost.** Nothing.
