"""Runs the parts of the check from outside side by side, and adds up their results for each promise. scripts/check-promises starts it."""
import argparse, collections, os, re, shutil, signal, subprocess as sp, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROJECT = HERE.parent.parent
PROMISES = {int(number): text for number, text in re.findall(r'^- \*+P(\d+)\*+ (.*)$', (PROJECT / 'docs/promises.md').read_text(), re.M)}
PROMISES = dict(sorted(PROMISES.items()))
GIVEN = {*range(1, 226), *range(240, 244), *range(260, 265), *range(270, 276)}  # Later ones are numbered in tens, by subject.
assert GIVEN <= set(PROMISES), f'docs/promises.md has lost the promises {sorted(GIVEN - set(PROMISES))}'
# The promises that each claim of the drills tests.
CLAIMS = {'FlushedWriteSurvives': [1, 2, 6], 'AcknowledgedWriteIsVisible': [3], 'OnlyWrittenDataIsRead': [5, 12], 'OnlyTheOwnerWrites': [11], 'EpochsOnlyRise': [14],
          'StaleCopyIsAPoint': [16], 'MovesAreHonest': [17, 20], 'GuestsOnlyPause': [26], 'SafeHostCanBePoweredOff': [30], 'PreparationMovesNothing': [31],
          'ReturnBringsDisksBack': [32], 'StandbyIsAPoint': [36], 'StandbyKeepsItsPoint': [38], 'LagIsAnUpperBound': [39], 'LagRaisesAnAlert': [40],
          'ClusterRecovers': [42, 78], 'SyncStandbyCanBePromoted': [46], 'VmPointIsCommon': [47], 'FailoverTakesWholeVms': [48], 'CopiesAreEqual': [53],
          'FencedGuestCannotWrite': [58], 'TemplateCopyIsAnInstant': [63], 'BackupIsAnInstant': [70, 104], 'BitmapMarksEveryChange': [71], 'ProgramsBehave': [86]}
DRILLS = 'moves promotions failovers fences evacuations vm-evacuations standbys vm-standbys old-devices'.split()
LIBVIRT_STORIES = dict(migrations='migration new_mark second_start saved_memory failover', adoptions='adoption refused_adoption stranger', replies='lost_reply')
# The promises that each scenario of lab/openstack tests, by the beginning of its name. None tests P202 or P203.
SCENARIOS = {'Short.test_a_guest': [195, 199], 'Short.test_a_nova': [206], 'Servers.': [195], 'Kills': [196], 'Kills.test_the_sources_nova': [197],
             'Kills.test_cinders_api_and_the_new_qemu': [197], 'Evacuations.': [198], 'Draining.': [199], 'Draining.test_a_host_that_an_operator': [200],
             'Draining.test_one_rollout': [201], 'Arrivals.': [225], 'Volumes.test_growth': [204], 'Volumes.test_a_type': [205], 'Volumes.test_what_is_not': [205], 'Tempest.': [207]}
# One scenario for each of those promises but P207, which needs all of Tempest.
SAMPLE = '''Short Volumes.test_growth_copies_and_a_rebuild Volumes.test_a_type_sets_the_standby_and_the_limits Evacuations.test_after_a_failover Kills.test_the_sources_nova
Arrivals.test_a_host_must_stay_on_while_a_server_is_on_its_way_to_it Draining.test_a_host_that_an_operator_has_disabled_is_left_alone Draining.test_one_rollout_reboots_every_host'''.split()
# The promises that only the stories of their own defects test.
STORIES = {'standbys/long_read_errors_cost_the_last_point.py restarted': 213, 'standbys/uncompared_standby_expires.py': 214,
           'drives/relocation_fails_at_each_step.py dead': 216, 'drives/relocation_fails_at_each_step.py hang': 216,
           'exports/woken_guest_is_served_after_a_loss.py no-firmware': 218, 'exports/woken_guest_is_served_after_a_loss.py migrates': 218,
           'ownership/forced_start_under_a_slow_clock.py alone': 221, 'security/certificate_escapes_its_revocation.py skew': 222,
           'security/revoked_controller_rewrites_the_registry.py': 222, 'upgrades/running_old_cluster_is_locked_out.py 805ffc35 etcd': 224}
OVERTIME_SECONDS = 420  # For setting up, for the last round and for judging.


def python(script, *arguments): return [sys.executable, '-u', str(script), *map(str, arguments)]

def jobs():
    "The part, the name, the seconds and the command of each cluster. The longest come first."
    def scaled(seconds): return round(seconds * OPTIONS.scale)
    yield 'openstack', 'openstack', 7200, [PROJECT / 'scripts/test-openstack', '--all']
    yield 'openstack-sample', 'openstack-sample', 1800, [PROJECT / 'scripts/test-openstack', *SAMPLE]
    yield 'trials', 'trial-fleet', scaled(180), python(HERE / 'trials/fleet.py', OPTIONS.seed, scaled(180))
    for share in range(3):  # One pass through all its stories takes a quarter of an hour.
        yield 'trials', f'trial-limping-{share + 1}', max(scaled(200), 900), python(HERE / 'trials/limping.py', OPTIONS.seed, scaled(200), f'{share + 1}/3')
    for trial in 'waves', 'snapshots':
        yield 'trials', f'trial-{trial}', max(scaled(60), 360), python(HERE / f'trials/{trial}.py', OPTIONS.seed, scaled(60))
    for seed in OPTIONS.seed, OPTIONS.seed + 1:
        yield 'storm', f'storm-{seed}', scaled(150), python(HERE / 'promise_check.py', '--seed', seed, '--seconds', scaled(150), '--keep', OPTIONS.out / f'storm-{seed}')
    for name, stories in LIBVIRT_STORIES.items():
        yield 'libvirt', f'libvirt-{name}', scaled(120), python(HERE / 'machines.py', OPTIONS.seed, scaled(120) * (name != 'replies'), *stories.split())
    for trial in sorted(HERE.glob('trials/[a-z]*.py')):
        if trial.stem not in ('common', 'fleet', 'limping', 'waves', 'snapshots'): yield 'trials', f'trial-{trial.stem}', scaled(60), python(trial, OPTIONS.seed, scaled(60))
    yield 'stories', 'stories', 600, [PROJECT / 'scripts/defects', '--fixed', '--jobs', '1', *STORIES]
    for mode in 'plain', 'vm':
        yield 'strict', f'strict-{mode}', scaled(50), python(PROJECT / 'lab/defects/durability/power_cut_fuzz.py', OPTIONS.seed, scaled(50), 'strict', mode)
    for drill in DRILLS:
        yield 'drills', f'drill-{drill}', scaled(25), [BINARIES['OUTSIDE_BINARY'], drill, '--seconds', str(scaled(25)), '--out', str(OPTIONS.out)]

# Each of these reads a part's output, and gives (promise, tests, evidence of a breach or None).

def from_table(text):
    for number, tests, result in re.findall(r'^P(\d+) +(\d+)  (held|BROKEN.*)$', text, re.M): yield int(number), int(tests), None if result == 'held' else result

def from_drill(text):
    for tests, claim, result, evidence in re.findall(r'^ *(\d+) tests of (\w+): (held|BROKEN.*)\n( +- .*)?', text, re.M):
        for number in CLAIMS[claim]:
            yield number, int(tests), None if result == 'held' else f'{claim} {result}, first {evidence.strip(" -")}'

def from_strict(text):
    counts = collections.Counter({name: int(count) for name, count in re.findall(r"'([a-z ]+)': (\d+)", ''.join(re.findall(r'\{\'.*\}$', text, re.M)[-1:]))})
    defect = ''.join(re.findall(r'DEFECT: (.*)', text)[:1])
    for numbers, tests, sign in (((1, 3, 4), counts['cuts'], 'wrong sectors'), ((5,), counts['cuts'], 'torn sector'), ((78,), counts['cuts'], 'HANG|become equal'),
                                 ((36,), counts['checked standby'], 'no point'), ((47,), counts['checked common'], 'never'), ((70,), counts['checked backup'], 'never'),
                                 ((71,), counts['incremental'], 'bitmap')):
        is_broken = bool(re.search(sign, defect))
        for number in numbers if tests or is_broken else (): yield number, tests, defect if is_broken else None
    for what, number in ('the common point', 47), ('backup', 70):
        for suspect in re.findall(f'SUSPECT: ({what}.*)', text)[:1]: yield number, 0, suspect

def from_scenarios(text):
    if not re.search(r'^Ran \d+ tests? in', text, re.M): return  # Failures are listed only at the end.
    failed = re.findall(r'^(?:FAIL|ERROR): test_\w+ \(__main__\.([\w.]+)\)', text, re.M)
    for name in dict.fromkeys(re.findall(r'test_\w+ \(__main__\.([\w.]+)\)', text)):
        for beginning, numbers in SCENARIOS.items():
            for number in numbers if name.startswith(beginning) else (): yield number, 1, f'{name} has failed' if name in failed else None

def from_stories(text):
    for story, number in STORIES.items():
        for result, said in re.findall(rf'^(pass|FAIL) .*: {re.escape(story)}: (.*)$', text, re.M)[:1]:
            if result == 'pass' or 'DEFECT' in said: yield number, 1, None if result == 'pass' else f'{story}: {said}'

READERS = dict(stories=from_stories, storm=from_table, libvirt=from_table, trials=from_table, strict=from_strict, drills=from_drill, openstack=from_scenarios)
READERS['openstack-sample'] = from_scenarios


def run(job):
    part, name, seconds, command = job
    log, started, logs = OPTIONS.out / f'{name}.txt', time.monotonic(), str(OPTIONS.out / name)
    with log.open('w') as output:
        process = sp.Popen(command, env=os.environ | BINARIES | dict(SITES_LOGS=logs, RIG_LOGS=logs, KEEP_LOGS=logs), stdout=output, stderr=output, cwd=PROJECT, start_new_session=True)
    running.append(process)
    try: process.wait(seconds + OVERTIME_SECONDS)
    except sp.TimeoutExpired: end(process)
    running.remove(process)
    results = list(READERS[part](log.read_text(errors='replace')))
    broken = sorted({number for number, _, evidence in results if evidence})
    is_whole = bool(results) and process.returncode == bool(broken)
    outcome = ('broke ' + ', '.join(f'P{number}' for number in broken) if broken else 'held') if is_whole else f'DID NOT FINISH (exit {process.returncode})'
    print(f'{name}: {outcome}, in {time.monotonic() - started:.0f} s', file=sys.stderr, flush=True)
    if is_whole and not broken: shutil.rmtree(logs, ignore_errors=True)
    return name, is_whole, results

def end(process):
    "Asks first, so that the part can remove its mounts and its files."
    process.terminate()
    try: process.wait(30)
    except sp.TimeoutExpired: os.killpg(process.pid, signal.SIGKILL); process.wait()

def git(line): return sp.run(['git', *line.split()], cwd=PROJECT, capture_output=True, text=True).stdout.strip()

def record(tests, breaches, unfinished):
    def listed(entries): return ', '.join(entries) or 'none'
    lines = [f'\n## {OPTIONS.commit}, on {time.strftime("%Y-%m-%d at %H:%M")}\n',
             f'The parts were {listed(OPTIONS.parts)}, with the seed {OPTIONS.seed} and the scale {OPTIONS.scale:g}. Clusters that did not finish: {listed(unfinished)}.\n',
             '- **Broken:** ' + listed(f'P{n} (in {", ".join(dict.fromkeys(name for name, _ in breaches[n]))})' for n in PROMISES if breaches[n]) + '.',
             '- **Not checked:** ' + listed(f'P{n}' for n in PROMISES if not tests[n] and not breaches[n]) + '.',
             '- **Held,** with the number of tests: ' + listed(f'P{n} ({tests[n]})' for n in PROMISES if tests[n] and not breaches[n]) + '.\n']
    (OPTIONS.out / 'record.md').write_text('\n'.join(lines))
    if OPTIONS.record:
        with open(PROJECT / 'journal/promise-checks.md', 'a') as journal: journal.write('\n'.join(lines))


parser = argparse.ArgumentParser(prog='scripts/check-promises', description='Holds running clusters against each promise of docs/promises.md.')
parser.add_argument('parts', nargs='*', metavar='PART', help=f'{", ".join(READERS)}, or one cluster such as trial-guests or drill-moves; the default is all but those of openstack')
parser.add_argument('--seed', type=int, default=1)
parser.add_argument('--scale', type=float, default=1, help='how many times longer than usual each cluster runs')
parser.add_argument('--jobs', type=int, default=4, help='how many clusters run at once; each may take 4 GiB of memory')
parser.add_argument('--out', type=Path, help='where the output of each cluster is kept, with the logs of those that broke a promise')
parser.add_argument('--record', action='store_true', help='add the results to journal/promise-checks.md')
parser.add_argument('--commit', default=git('describe --always --dirty --abbrev=8 --exclude=*'), help='the commit of the binary, if it is not that of this checkout')
OPTIONS = parser.parse_args()
OPTIONS.parts = OPTIONS.parts or [part for part in READERS if not part.startswith('openstack')]
if os.geteuid(): parser.error('power cuts and partitions need root')
OPTIONS.out = (OPTIONS.out or PROJECT / 'target/promises' / time.strftime('%Y%m%d-%H%M%S')).resolve()
OPTIONS.out.mkdir(parents=True, exist_ok=True)
signal.signal(signal.SIGTERM, signal.default_int_handler)
running = []
with tempfile.TemporaryDirectory() as copies:  # So that a build meanwhile does not change what is tested.
    os.chmod(copies, 0o755)
    BINARIES = {variable: shutil.copy(os.environ[variable], f'{copies}/{name}')
                for variable, name in dict(TIDEWATER_BINARY='tidewater', TIDEWATER_PREVIOUS_BINARY='previous', OUTSIDE_BINARY='outside', SITE_BINARY='site').items()}
    if unknown := set(OPTIONS.parts) - {word for job in jobs() for word in job[:2]}: parser.error(f'there is no part {unknown.pop()}')
    pool = ThreadPoolExecutor(OPTIONS.jobs)
    try: outcomes = list(pool.map(run, [job for job in jobs() if set(job[:2]) & set(OPTIONS.parts)]))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
        for process in list(running): end(process)

tests, breaches = collections.Counter(), collections.defaultdict(list)
for name, _, results in outcomes:
    for number, count, evidence in results:
        assert number in PROMISES, f'{name} has judged P{number}, which docs/promises.md lacks'
        tests[number] += count
        if evidence: breaches[number].append((name, evidence))
unfinished = [name for name, is_whole, _ in outcomes if not is_whole]
print(f'{"promise":7} {"tests":>9}  result')
for number, text in PROMISES.items():
    print(f'P{number:<6} {tests[number]:>9}  {"BROKEN" if breaches[number] else "held" if tests[number] else "not checked":11}  {text[:100]}')
    for name, evidence in breaches[number]: print(f'{"":19}{name}: {evidence[:400]}')
broken = sum(bool(breaches[number]) for number in PROMISES)
held = sum(bool(tests[number]) and not breaches[number] for number in PROMISES)
print(f'\nAt {OPTIONS.commit}, {held} promises held, {broken} were broken, and {len(PROMISES) - held - broken} were not checked. The output is in {OPTIONS.out}.')
if unfinished: print('These did not finish:', ', '.join(unfinished))
record(tests, breaches, unfinished)
sys.exit(1 if broken else 2 if unfinished else 0)
