"""After an orderly restart of the leading controller, `tidewater alerts` and the metrics say for some seconds that no host is down.

cedar is dead, and its disk is down. birch is dead too, and has another disk's standby. The new leader answers `alerts` with exit 0 and without either `host_down`,
because a lag alert ends its wait for the hosts. It also serves `tidewater_alerts{kind="host_down"} 0`, so the shipped rule resolves, and pages anew later.
Afterwards each alert's `since` is the time of the election. Right: an answer that leaves out no alert, or none. The control restarts the other controller."""
from rigs.watch_rig import *

for name in ('ash', 'birch', 'cedar'): host(name)
control_plane(''); monitors()
tw('disk create db --size 16M --host ash'); tw('standby add db --to birch'); await_current('db'); guest = Writer('db', 'ash')
tw('disk create logs --size 16M --host cedar'); off('birch'); off('cedar')
RULE = 'TidewaterNeedsAttention/host_down'
await_('the rule', lambda: RULE in rules_firing()); time.sleep(5)
def since(): return next(it['since'] for it in tw('alerts') if key(it) == 'host_down/cedar')
before, wrong, zero, resolved, end = since(), [], [], [], now() + 20
def watch():
    while now() < end:
        if RULE not in rules_firing(): resolved.append(now())
        if any('tidewater_alerts{kind="host_down"} 0' in get(port, '/metrics') for port in PORTS.values()): zero.append(now())
        time.sleep(0.2)
threading.Thread(target=watch, daemon=True).start()
victim = next(name for name in PORTS if (name == leader()) != IS_CONTROL); off(victim, signal.SIGTERM); on(victim)
while now() < end:
    answer = run('alerts --json')
    if answer.returncode == 0 and 'host_down/cedar' not in (listed := [key(it) for it in json.loads(answer.stdout)]): wrong.append(now()); example = listed
    time.sleep(0.2)
def span(times): return f'{times[-1] - times[0]:.1f} s' if times else 'no time'
say(f'the metric was 0 for {span(zero)}, the rule was resolved for {span(resolved)}, and `since` went from {before} to {since()}')
verdict(wrong or zero, f'{len(wrong)} answers of `alerts` in {span(wrong)} left the dead cedar out{f", such as {example}" if wrong else ""}, and the metric was 0 for {span(zero)}', 'cedar was listed throughout')
