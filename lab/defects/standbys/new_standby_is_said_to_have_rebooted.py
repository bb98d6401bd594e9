"""The host of a sync standby is evacuated, with no fault. Just after that has exited 0, `disk show` says that the new standby cannot be promoted, because it "has rebooted".
It has not, and if the owner dies at that moment the promotion succeeds.
Right: `can_promote` says what the promotion would do. With `control` the question is asked three seconds later."""
from rigs.design_rig import *

for name in ('ash', 'birch', 'cedar'): add_host(name)
start_controller(); fill('db', 'ash', 4); protect('db', 'birch'); tw('evacuate --host birch --wait')
if IS_CONTROL: time.sleep(3)
standby = show('db')['standby']; power_off('ash'); time.sleep(7)
is_promoted = run('standby promote db').returncode == 0
verdict(is_promoted and 'rebooted' in (standby['promotion_obstacle'] or ''), f'a standby that could be promoted was shown with: {standby["promotion_obstacle"]}', 'no reboot is claimed')
