# A killed agent and a restored registry swallowed an imported file

**Found by** a model, testing the operator's tools. b108e9c6 has it.

**How it showed.** The agent was killed during `disk import --move`, and the registry was restored from an older backup. The file was gone, with no disk and no alert (P139).

**Cause.** A registry gives a forgotten creation its file back only if the copy has asked for the first epoch, which tells it from a new replica. This copy had been made, and had not asked yet.

**Fix.** A copy that is opened while it holds a taken file stores that it may have asked. That is always safe, since the stored number is an upper bound. No report or order changes.

**Test.** `lab/defects/backups/killed_agent_and_a_restore_swallow_an_imported_file.py`.
