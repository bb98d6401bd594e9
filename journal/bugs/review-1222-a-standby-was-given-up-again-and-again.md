# A standby was given up again and again

Date: 2027-01-08. Findings: reviews 1222 and 1273. Status: fixed.

With a standby's drive at 6 requests a second, an owner claimed six epochs in 19 s and raised no `standby_error`. The [judge](../limping-standbys.md) counted only the time for which guests waited. Each timeout
ended that wait, so the account drained before the standby was enrolled again. The slower the drive, the less it was blamed.

| option | verdict |
| --- | --- |
| A probation after every timeout | One stall of a sound drive would cost 15 s of protection, and raise an alert. |
| Count only the timeouts | A standby that is given up once, and never catches up, gets no verdict. |
| **Give the judge every timeout, and let it go on looking** | Chosen. |

A *lapse* is any loss of a connected stream for which a guest was waiting, while the owner's own drive is prompt. After one, the judge has the standby's drive tried each second, and a slow answer counts
like a second in which guests were held. The third lapse within a minute fills the account at once. There is one verdict, one alert and one way back. A restart of the standby's agent is no lapse, and a long pause is only one.

## Across a handoff (1273)

The verdict was in the owner's memory. The cutover could carry it, but a restart would still lose it, and the registry would need a write at each change. So the owner tells the standby's agent how much probation is left,
and that says so in its response to the next stream. Passing only the verdict would have kept a standby out for ever if its disk moved every 15 s.

That alone kept the guest fast, but the story still failed. The slow drive needed 7 s to take the new owner's stream, and the error was gone meanwhile. So the standby reports the verdict too.

The story is `standbys/standby_is_given_up_again_and_again.py`, and the tests are in `agent/copy/limping.rs`.
