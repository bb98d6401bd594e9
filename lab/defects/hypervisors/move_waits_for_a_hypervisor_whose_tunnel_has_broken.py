"""The source's libvirtd is killed just as the destination's QEMU starts. The guest runs on at the source, and its move must end (P29, P89).
This plays a story of the outside check. In `control` nothing is killed."""
import subprocess
import sys

story = "no_early_kill" if "control" in sys.argv else "early_kill"
played = subprocess.run([sys.executable, "lab/outside/machines.py", "1", "1", story], stdout=subprocess.PIPE, text=True, check=False)
defects = [line for line in played.stdout.splitlines() if line.startswith("DEFECT")]
print(played.stdout, *defects[:1], sep="\n")
sys.exit(1 if defects else 2 if played.returncode else 0)
