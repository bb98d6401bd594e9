# An agent froze while nothing read its log

**Found by** independent testing of faults of hosts.

**How it showed.** With the log's pipe full, a guest hung and its host was shown as down.

**Cause.** Whichever thread logged a line wrote it to stderr, with a blocking call.

**Fix.** Every daemon queues up to 1 MiB of lines for a thread of their own, and counts those that it drops. A panic and an orderly end wait up to 2 s for that thread. The costs are one more thread, and that a killed daemon may lose its last lines.

**Test.** `a_stalled_reader_holds_up_nobody_and_gets_the_oldest_lines_later`, and the story `reports/blocked_log_freezes_an_agent.py`.
