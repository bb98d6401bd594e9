"""The leader pauses for 3.5 s in every 7 s, as on a machine that is swapping. The owner of a protected disk dies. After each pause the leader
starts to count its silence afresh, so neither `host_down` nor `standby_lag` ever fires. With `control`, each pause lasts 2.5 s."""
from rigs.loopback import *
begin('ash', 'birch')
tw('disk create db --size 16M --host ash'); protect('db', 'birch'); assert writes(connect('ash', 'db'), OLD); time.sleep(1)
kill('ash'); asking = None
for _ in range(7):
    controller_process().send_signal(signal.SIGSTOP); time.sleep(2.5 if 'control' in sys.argv else 3.5); controller_process().send_signal(signal.SIGCONT)
    if not asking or asking.poll() is not None: asking = spawn([BIN, 'alerts', '--json'], 'alerts')
    time.sleep(3.5)
said = log('ctl') + open(f'{ROOT}/alerts.out').read()
seen = [kind for kind in ('host_down', 'standby_lag') if kind in said]
state = f'alerts in the log or from `alerts`: {seen}; that command has printed {(open(f"{ROOT}/alerts.out").read() + log("alerts")).strip()[:200]!r}'
verdict(not seen, f'the owner has been dead for 49 s; {state}', state)
