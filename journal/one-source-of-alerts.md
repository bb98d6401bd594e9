# Alerts have one source, and outlast their leader

## The problem

Seven bugs had two causes. The rules for Prometheus judged lag for themselves, and so disagreed with the controller both ways. And a leader began with no alerts, so each election resolved them all, for between 5 s and half an hour, or for good if their host was dead.

## What a new leader starts from

| option | verdict |
| --- | --- |
| Answer nothing until every host is heard | It does not help alerts with timers of 15 or 30 minutes, or those about a dead host's copies. A lag alert is also due sooner. |
| Store the set of alerts in the registry | It needs a new entry and the cluster's version, and a second rate limit for storms. It could disagree with the history. |
| **Read the open alerts from the stored events** | Chosen. It needs no new format, works after an older leader, and cannot disagree with the history. |

The history is not complete. A leader that dies loses up to a second of events, a storm drops some, and only the last 20,000 are kept. An alert whose beginning is missing is raised anew, with a new time. One whose end is missing fires until it is judged.

An inherited alert is *unchecked* until the leader raises it too, or `inherited::can_judge` says that it would have. One fixed delay for all kinds would either end `rollout_stuck` early or keep `host_down` for half an hour, so each kind has its rule, in a match that a new kind must join.
Only the first sentence of the message is kept. The history may come from an old backup, and advice such as a forced start must not.

## Planned lag

A kept standby raises its lag alert like any other, and is marked. The mark can only be lost, never gained, so a new leader that takes every host for one that has just returned cannot silence a page.
Planned alerts are pushed too, with a label. Leaving them out would spare an existing Alertmanager a new route, but that outlet would then hide a lag that the others show.

## The rules

`keep_firing_for` would carry a rule through an election, but delays every resolution, and Prometheus before 2.42 rejects the file. Two recording rules instead repeat their own last values for exactly as long as no controller leads.
