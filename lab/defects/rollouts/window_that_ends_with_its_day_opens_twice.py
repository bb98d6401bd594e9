"""A window is written as in a change ticket: from 11pm on one day to 1am on the next, with both days named. The second day is taken for one
more on which the window opens. So hosts also go down in the following night. The story writes last night's window so, in a zone where
it is now shortly before midnight.
Right: no host goes down, or the window is refused."""
import datetime

from rigs.hosts_rig import *

now = datetime.datetime.now(datetime.UTC)
minutes = (23 * 60 + 30 - now.hour * 60 - now.minute + 720) % 1440 - 720
today = now + datetime.timedelta(minutes=minutes); zone = f'UTC{"-" if minutes < 0 else "+"}{abs(minutes) // 60:02}:{abs(minutes) % 60:02}'
window = f'{today - datetime.timedelta(days=1):%A} 11pm to 1am {"" if IS_CONTROL else f"{today:%A} "}{zone}'
for name in 'ab': agent(name)
start()
done = run(f'rollout start --all --max-out 1 --no-reboot --window "{window}" --exec "touch patched" --wait', 12)
if done.returncode not in (0, 124): verdict(IS_CONTROL, f'a plain window is refused: {done.said}', f'refused: {done.said}')
verdict(os.path.exists(f'{ROOT}/patched'), f'with "{window}", hosts are patched on {today:%A at %H:%M}', 'the rollout waits for its window')
