"""ash dies, and its VM is failed over to birch and cedar. cedar's agent is paused just then, so birch's promotion stays held. birch asks for its
disk, is refused, and begins again at once, with a warning each time. The pause is a race, and misses its moment in some runs."""
import signal
from rigs.controllers import *
start('ash birch cedar')
for name, host in ('root', 'birch'), ('data', 'cedar'):
    tw(f'disk create {name} --size 16M --host ash --vm web'); tw(f'standby add {name} --to {host} --sync'); tw(f'disk attach {name} --host ash')
current('root', 'data')
kill_host('ash'); time.sleep(.3); spawn([BIN, 'failover', '--host', 'ash'], 'failover')
until(lambda: tw('move list'), 8, 0.001); agents['cedar']['p'].send_signal(signal.SIGSTOP)
def warnings(): return log('birch').count('will be fenced')
assert until(warnings, 10), log('failover')
time.sleep(3); count = warnings(); agents['cedar']['p'].send_signal(signal.SIGCONT)
verdict(count > 40, f'the standby began its failover {count} times in 3 s', f'it began {count} times')
