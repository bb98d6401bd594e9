"""The agents run as an ordinary user. Their data directories belong to root, and their group may write there, as is common for a mount point. All works at 805ffc35.
Now each examination fails with EPERM, since only a directory's owner may set its time. So an evacuation never ends, and an alert calls a sound copy failed.
Right: both commands exit 0, with no alert. With `control` the directories belong to the agents' user. It runs beside fleet/fleet_rig.py."""
from rigs.fleet_rig import *

sh(f'chmod 755 . && mkdir program && touch program/tidewater && mount --bind {BIN} program/tidewater'); mounts.append('program/tidewater')
for name in ('ash', 'birch', 'cedar'):
    mount(name, f'-t tmpfs -o size=100M,mode=775,gid=65534,uid={65534 if IS_CONTROL else 0} none'); hosts.append(name)
    lines[name] = (f'setpriv --reuid 65534 --regid 65534 --clear-groups --pdeathsig KILL {ROOT}/program/tidewater agent --name {name} --rack r{name} '
                   f'--data {ROOT}/{name} --listen {ip_of(name)}:7500 --nbd {ip_of(name)}:7600')
    power_on(name)
start_controller(); fill('db', 'ash', 4); protect('db', 'birch')
promotion = say('standby promote db').returncode
evacuation = say(f'evacuate --host {show("db")["standby"]["host"]} --wait', 20).returncode
say('alerts')
verdict(promotion or evacuation or tw('alerts'), f'on sound drives, the promotion exits {promotion} and the evacuation {evacuation}', 'both have ended, with no alert')
