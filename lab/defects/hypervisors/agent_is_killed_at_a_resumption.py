"""A guest on vhost-user is paused, and its memory is copied. It runs on and writes, and its agent is killed at once.
That agent needs 300 ms to store its list of guests. The copy must be refused all the same."""

import subprocess

from rigs import hypervisors

# isort: split
from rigs import loopback

SLOW_LIST = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
  if (strstr(to, "runs.json")) usleep(300000);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


def start_again():
    loopback.start_agent("ash")
    hypervisors.await_agent("ash")
    loopback.hosts_up("ash")


def copied():
    library = f"{loopback.ROOT}/slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SLOW_LIST, text=True, check=True)
    hypervisors.create("cedar")
    loopback.kill("ash")
    loopback.ENV["LD_PRELOAD"] = library
    start_again()
    vm = hypervisors.boot("ash", 1)
    vm.pause()
    memory = vm.memory()
    assert vm.writes(2), "the guest cannot go on"
    loopback.kill("ash")
    vm.quit()
    del loopback.ENV["LD_PRELOAD"]
    start_again()
    memory.name = hypervisors.ended_run()
    hypervisors.expect_barred(hypervisors.restore(memory, "birch"), "a copy of the memory of a guest that ran on")


hypervisors.play({"copied": (copied, hypervisors.VHOST)})
