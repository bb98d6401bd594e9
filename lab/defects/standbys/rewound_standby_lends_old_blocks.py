"""A protected VM's owner loses power, and a failover takes its standbys back to their common point. The registry is restored before any disk is claimed.
The old owner returns and is started, and must have every flushed write (P1). This plays a story of the outside check."""
import subprocess
import sys

line = [sys.executable, "lab/outside/trials/losses.py", "1", "1", "registry_is_restored_halfway"]
played = subprocess.run(line, stdout=subprocess.PIPE, text=True, check=False)
breaches = [it for it in played.stdout.splitlines() if "BREACH" in it]
print(played.stdout)
print(f"DEFECT: {breaches[0]}" if breaches else "SETUP FAILED" if played.returncode else "ok: the old owner has every flushed write")
sys.exit(1 if breaches else played.returncode)
