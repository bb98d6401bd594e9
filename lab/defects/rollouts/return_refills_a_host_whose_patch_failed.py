"""An operator evacuates a rack, has a rollout patch it, and returns the evacuation. The patch of ash fails, which `--max-failures 1` allows, so every command exits 0.
The return uncordons ash, puts db back on it, and thereby ends the alert `patch_failed`, without a word about the failure.
Right: a host that has failed stays cordoned and empty until a rollout has it as done, or it is uncordoned by name. With `control` its patch succeeds."""
from rigs.fleet_rig import *

add_host('ash', rack='south'); add_host('birch', rack='south'); add_host('cedar', rack='north')
start_controller(); fill('db', 'ash', 4)
evacuation = tw('evacuate --rack south --wait')['id']
rollout = tw(f"""rollout start --rack south --max-out 2 --canary 0 --max-failures 1 --no-reboot --exec 'test $TIDEWATER_HOST != {"none" if IS_CONTROL else "ash"}'""")['id']
time.sleep(2); say('alerts'); say(f'evacuation return {evacuation} --wait', 15); time.sleep(2); say('alerts')
state = turn(rollout, 'ash')['state']
verdict(state == 'failed' and (owner('db') == 'ash' or not host('ash')['cordoned']), f'ash has failed its patch, but is uncordoned, and db is on {owner("db")}', f'ash is {state}, and db is on {owner("db")}')
