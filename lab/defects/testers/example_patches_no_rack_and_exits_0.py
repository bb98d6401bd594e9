"""examples/patch-racks is to patch every rack while no controller answers. It cannot list the racks, patches nothing, and exits 0.
With `control`, the controller is up."""
from operator_rig import *
begin('ash', 'birch'); os.mkdir(f'{ROOT}/bin'); os.symlink(BIN, f'{ROOT}/bin/tidewater'); ENV['PATH'] = f'{ROOT}/bin:{ENV["PATH"]}'
if not CONTROL: stop_controller()
script = sp.run(['examples/patch-racks', 'echo'], env=ENV, capture_output=True, text=True, timeout=90)
patched = sorted({'ash', 'birch'} & set(script.stdout.split('\n'))); state = f'the script exits {script.returncode}, and has patched {patched}'
verdict(script.returncode == 0 and len(patched) < 2, state, state)
