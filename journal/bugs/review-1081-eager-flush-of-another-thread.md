# A flush waited for the eager flush of a connection that had closed

Date: 2027-01-08. Finding: review 1081. Status: fixed.

A guest's flush drove the eager flush that its last write had started, whichever thread that was on. A connection's runtime ends with the connection, and cancels work that its helpers
have not begun. `unblock` then waits for ever, because it expects to be dropped. But the other connection's request kept it alive, and an alert blamed the storage.

A request now drives only a flush of its own thread's. Otherwise it joins that flush through the log's lock, as any two flushes do. No other future is shared between runtimes that may end apart.

`a_request_waits_only_for_a_flush_that_its_own_thread_has_started` tests this.
