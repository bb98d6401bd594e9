"""The torture report `AlertMissing`. The checker takes the lag to have been above 5 s all the time between two views that show it so,
however far apart they are. The watcher leaves such gaps, because it waits 2 s for a silent standby after each view. This story records
a real standby in that way. It is paused, catches up just before `alerts` is run, and is paused again before the next view. A second,
dense record shows that the product was right at every moment. The sparse one is given to `torture check`.
Exits 1 while the checker reports that history. Needs TORTURE_BINARY, which is `torture` beside TIDEWATER_BINARY by default."""
from rigs.loopback import *
torture = os.environ.get('TORTURE_BINARY', os.path.join(os.path.dirname(BIN), 'torture')); assert os.path.exists(torture), torture
begin('ash', 'birch'); tw('disk create db --size 16M --host ash'); protect('db', 'birch')
guest, began, dense, views, looks = connect('ash', 'db'), time.time(), [], [], []
def seen(f):
    start = time.time(); value = f(); return dict(span=dict(start=int((start - began) * 1e6), end=int((time.time() - began) * 1e6)), value=value)
def lag(): return standby('db')['lag_seconds']
def is_firing(): return 'standby_lag' in alerts()
def watch():
    while True: dense.append((lag(), is_firing(), lag())); time.sleep(0.05)
def pause(): agents['birch']['p'].send_signal(signal.SIGSTOP); assert writes(guest, NEW); assert until(lambda: lag() > 5.3, 20)
threading.excepthook = lambda _: None; threading.Thread(target=watch, daemon=True).start()
pause(); views.append(seen(show)); looks.append(seen(is_firing))
time.sleep(2.6); views.append(seen(show))
agents['birch']['p'].send_signal(signal.SIGCONT); assert until(lambda: lag() < 1, 20); looks.append(seen(is_firing))
pause(); views.append(seen(show))
missed = [it for it in dense if 5 < it[0] <= it[2] and not it[1]]
assert not missed, f'the product did miss an alert: {missed}'
disk = dict(size_bytes=16 << 20, connections=[], commands=[], views=views, moves=[], lag_alerts=looks)
json.dump(dict(began_unix_seconds=began, seed=0, history=dict(faults=[], calms=[], recoveries=[], surprises=[], disks=dict(db=disk))), open(f'{ROOT}/history.json', 'w'))
checked = sp.run([torture, 'check', f'{ROOT}/history.json'], capture_output=True, text=True); said = checked.stdout + checked.stderr
assert checked.returncode == 0 or 'AlertMissing' in said, said
print(f'the alert was firing in all {sum(5 < it[0] <= it[2] for it in dense)} looks at which the lag was above 5 s')
verdict('AlertMissing' in said, 'the checker reports a correct history: ' + next((line for line in said.splitlines() if 'AlertMissing' in line), ''), 'the checker accepts it')
