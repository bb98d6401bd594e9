"""Every host is to be patched while no controller answers. The command patches nothing, and exits 0.
With `control`, the controller is up."""
from rigs.operator_rig import *

begin('ash', 'birch')
if not CONTROL: stop_controller()
script = sp.run([BIN, 'rollout', 'start', '--all', '--max-out', '1', '--no-reboot', '--exec', f'touch {ROOT}/patched-$TIDEWATER_HOST'], env=ENV, capture_output=True, text=True, timeout=90)
patched = [host for host in ('ash', 'birch') if os.path.exists(f'{ROOT}/patched-{host}')]; state = f'the command exits {script.returncode}, and has patched {patched}'
verdict(script.returncode == 0 and len(patched) < 2, state, state)
