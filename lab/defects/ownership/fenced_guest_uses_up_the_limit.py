"""A disk has a limit on its bandwidth. Its guest on ash is fenced by `disk attach --force`, and keeps sending writes on its old connection.
They are all refused, but each first pays the disk's limit, so the new guest on cedar waits behind them. With `control`, the old guest is idle."""
from rigs.loopback import *
begin('ash', 'cedar')
tw('disk create db --size 64M --host ash'); tw('disk limit db --bandwidth 1MB')
old = connect('ash', attach('ash')); assert writes(old, OLD)
new = connect('cedar', attach('cedar', '--force')); assert writes(new, NEW)
end, outcomes = time.time() + 20, []
def keep_writing():
    data = nbd.Buffer.from_bytearray(bytearray([OTHER]) * (1 << 20))
    with contextlib.suppress(nbd.Error):
        while time.time() < end:
            while old.aio_in_flight() < 32: old.aio_pwrite(data, 0, lambda error: outcomes.append(error.value) or 1)
            old.poll(50)
if 'control' not in sys.argv: threading.Thread(target=keep_writing, daemon=True).start()
time.sleep(2); began = time.time(); is_served = writes(new, NEW, wait=15); waited = time.time() - began
print(f'the old guest has had {len(outcomes)} answers, of which {outcomes.count(0)} were successes'); end = 0; time.sleep(0.2)
verdict(not is_served or waited > 2, f'a write of 4 KiB by the only guest that may write has waited {waited:.1f} s', f'the write took {waited:.3f} s')
