"""Plays systemd for one host of a story: runs the package's replayer, and starts the agent again when that has exited for a replay."""
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from subprocess import Popen

from rigs import rig

RESTART_SECONDS = 1


def command_of_replayer() -> list[str]:
    "The command that the package's unit runs, with no more capabilities than that has."
    lines = (Path(__file__).resolve().parents[3] / 'deploy/debian/tidewater-replayer.service').read_text().splitlines()
    unit = dict(line.split('=', 1) for line in lines if '=' in line)
    capabilities = ','.join(['-all', *('+' + it.removeprefix('CAP_').lower() for it in unit['CapabilityBoundingSet'].split())])
    return ['setpriv', '--no-new-privs', f'--bounding-set={capabilities}', rig.BIN, *unit['ExecStart'].split()[1:]]


class Units:
    "Make this before the agent is first started. `agent` returns its latest process, and `start` starts another."

    def __init__(self, name: str, agent: Callable[[], Popen | None], start: Callable[[], None], directories: list[str], replays_max: int = 1000, user: str = 'root') -> None:
        self.name, self.agent, self.start, self.restarts = name, agent, start, 0
        settings, socket = Path(f'{rig.ROOT}/{name}.conf'), f'{rig.ROOT}/{name}.replayer'
        settings.write_text(f'DATA={directories[0]}\nOPTIONS="{" ".join(f"--drive {it}" for it in directories[1:])}"\n')
        rig.more_env[name] = {'TIDEWATER_REPLAYER_SOCKET': socket}
        flags = ['--settings', str(settings), '--user', user, '--socket', socket, '--replays-max', str(replays_max)]
        self.replayer = rig.spawn([*command_of_replayer(), *flags], f'{name}-replayer')
        # A release that has no replayer is played without one.
        assert rig.until(lambda: os.path.exists(socket) or self.replayer.poll() is not None, 20)
        threading.Thread(target=self.keep_running, daemon=True).start()

    def keep_running(self) -> None:
        while self.replayer.poll() is None:
            time.sleep(0.02)
            if (process := self.agent()) and process.poll() == 1:
                time.sleep(RESTART_SECONDS)
                if self.agent() is process and self.replayer.poll() is None:
                    self.start()
                    self.restarts += 1

    def log(self) -> str:
        return rig.log(f'{self.name}-replayer')

    def replays(self) -> int:
        return self.log().count('has been replayed')

    def await_replays(self, count: int) -> None:
        "Waits until this many have ended, and the agent runs again."
        assert self.replayer.poll() is not None or rig.until(lambda: self.replays() >= count and self.agent().poll() != 1, 40), self.log()

    def settle(self) -> None:
        "Waits for the replays that have begun."
        self.await_replays(self.log().count('will be mounted again'))


def of_agent(name: str, start: Callable[[], None] | None = None, **options: int | str) -> Units:
    "The units of an agent of rig.py."
    return Units(name, lambda: rig.agents.get(name, {}).get('p'), start or (lambda: rig.agent(name)), [f'{rig.ROOT}/{name}'], **options)
