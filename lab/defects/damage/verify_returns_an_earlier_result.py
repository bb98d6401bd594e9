"""`disk verify` exits 0 for copies that already differed when it was started. It needs the debug binary.

One verification is under way, as it is for half an hour on a large disk. Here a stall point holds it after its first steps. The
standby's first block is then damaged, and a second `disk verify` is started. That one compares nothing itself: it is given the first one's
result, and reports the whole disk as compared. The first command need not even be running any more."""
from rigs.mirrors import *
from rigs.hidden_damage import damage_unnoticed
os.mkdir(f'{ROOT}/stalls'); ENV['TIDEWATER_STALL_DIR'] = f'{ROOT}/stalls'
start()
tw('disk create db --size 16M --host ash'); fill('ash', 'db', 16 * MIB); tw('standby add db --to birch'); current('db')
point = f'{ROOT}/stalls/verify-before-read'
def stall(millis):
    with open(f'{ROOT}/stall', 'w') as f: f.write(str(millis))
    os.rename(f'{ROOT}/stall', point)
stall(500); first = spawn([BIN, 'disk', 'verify', 'db'], 'first')
for millis in 500, 500, 6000:
    assert until(lambda: not os.path.exists(point), 10), 'no stall point was reached; is this the debug binary?'
    stall(millis)
assert until(lambda: not os.path.exists(point), 10)
first.kill(); time.sleep(1); damage_unnoticed(path_of('db', 'birch'), 0)
code, result, error = run('disk verify db'); print('second verify: exit', code, result['compared'] if result else error)
print('third verify: exit', run('disk verify db')[0])
verdict(code == 0, 'disk verify said that the copies are equal, although they differed before it was started', 'it found the difference')
