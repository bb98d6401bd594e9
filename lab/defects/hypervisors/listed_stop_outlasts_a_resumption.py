"""A guest on vhost-user is paused, and its memory is copied. It runs on and writes, but its agent's file keeps the stop.
The copy must be refused all the same.

  hung       The drive of `--data` hangs from the pause until the agent has been killed. The guest's disk is elsewhere.
  power-cut  The host loses power, and that file's last version with it.
"""

import pathlib
import subprocess

from rigs import hypervisors

# isort: split
from rigs import loopback, rig

ROOT = pathlib.Path(loopback.ROOT)
HANGING_LIST = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
  while (strstr(to, "runs.json") && !access(HANG, F_OK)) usleep(10000);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""
REBOOTED = f'mount --bind {ROOT}/boot /proc/sys/kernel/random/boot_id && exec "$@"'


def start_again():
    loopback.start_agent("ash")
    hypervisors.await_agent("ash")
    loopback.hosts_up("ash")


def pause_and_copy():
    vm = hypervisors.boot("ash", 1)
    vm.pause()
    assert rig.until(lambda: '"At"' in (ROOT / "ash/runs.json").read_text(), 30), "the stop is not listed"
    return vm, vm.memory()


def run_on_until_killed(vm):
    assert vm.writes(2), "the guest cannot go on"
    loopback.kill("ash")
    vm.quit()


def expect_refusal(memory):
    start_again()
    memory.name = hypervisors.ended_run()
    hypervisors.expect_barred(hypervisors.restore(memory, "birch"), "a copy of the memory of a guest that ran on")


def hung():
    line = ["cc", "-shared", "-fPIC", f'-DHANG="{ROOT}/hang"', "-xc", "-o", ROOT / "hang.so", "-"]
    subprocess.run(line, input=HANGING_LIST, text=True, check=True)
    hypervisors.create("cedar")
    loopback.kill("ash")
    rig.more_env["ash"] = {"LD_PRELOAD": f"{ROOT}/hang.so"}
    start_again()
    vm, memory = pause_and_copy()
    (ROOT / "hang").touch()
    run_on_until_killed(vm)
    (ROOT / "hang").unlink()
    expect_refusal(memory)


def power_cut():
    hypervisors.create("cedar")
    vm, memory = pause_and_copy()
    listed = (ROOT / "ash/runs.json").read_text()
    run_on_until_killed(vm)
    (ROOT / "ash/runs.json").write_text(listed)
    (ROOT / "boot").write_text("5a5a5a5a-5a5a-4a5a-9a5a-5a5a5a5a5a5a\n")
    spawn = rig.spawn
    rig.spawn = lambda line, log: spawn(["unshare", "--mount", "sh", "-c", REBOOTED, "-", *line], log)
    expect_refusal(memory)


hypervisors.play({"hung": (hung, hypervisors.VHOST), "power-cut": (power_cut, hypervisors.VHOST)})
