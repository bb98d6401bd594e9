"""The clock of Nova's API runs an hour ahead while a tenant renames a server, and is then set right. Another server, with only
a local disk, is then built on cedar.

That host is not safe to power off (P30, P10). Instead the bridge asks Nova only for changes after that future time, and never
sees the new server. The control's clock is right.
"""

import pathlib
import subprocess
import tempfile

from rigs.cloud_rig import play

FAST_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (!result && clock == CLOCK_REALTIME) now->tv_sec += 3600;
  return result;
}
"""
with tempfile.TemporaryDirectory() as directory:
    subprocess.run(["cc", "-shared", "-fPIC", "-s", "-xc", "-o", f"{directory}/clock.so", "-"], input=FAST_CLOCK, text=True, check=True)
    LIBRARY = pathlib.Path(directory, "clock.so").read_bytes()

play(f"LIBRARY = {LIBRARY.hex()!r}" + """
Path("/usr/lib/clock.so").write_bytes(bytes.fromhex(LIBRARY))
setting = Path("/run/systemd/system/nova-api.service.d/clock.conf")
setting.parent.mkdir(exist_ok=True)
def answers():
    with contextlib.suppress(Exception):
        return nova("GET", "flavors")
def set_clock(is_fast):
    setting.write_text("[Service]\\nEnvironment=LD_PRELOAD=/usr/lib/clock.so" * is_fast)
    run("sh", "-c", "systemctl daemon-reload; systemctl restart nova-api")
    until("Nova's API", answers)
first = Server(None)
atexit.register(run, "systemctl", "restart", "tidewater-bridge")
atexit.register(discard, first)
set_clock(not CONTROL)
nova("PUT", f"servers/{first.id}", {"server": {"name": "renamed"}})
print("it was renamed at", first.show()["updated"], "and the time is", time.asctime(time.gmtime()))
time.sleep(15)
set_clock(False)
second = Server(None, "cedar")
atexit.register(discard, second)
tidewater("host", "cordon", "cedar")
atexit.register(tidewater, "host", "uncordon", "cedar")
waited = subprocess.run(["timeout", "30", "tidewater", "host", "wait", "cedar", "--safe", *ACCESS], capture_output=True, text=True)
print(waited.returncode, waited.stdout, waited.stderr)
if waited.returncode == 0:
    defect(f"cedar is called safe to power off, although a server there is {second.show()['status']}")
""", "cedar is not called safe")
