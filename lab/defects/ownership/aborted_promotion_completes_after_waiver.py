"""A promotion is aborted just as its owner sends the cutover, and the registry then goes back to before the abort. The owner has seen the abort, but its
word is not heard: its host is waived, or a forced start has set its copy aside. The standby's request for the disk is still open, so the promotion
completes after all. These are walks of the model of roll calls, which runs the shipped rules. They have not been shown on the real binary."""
import subprocess, sys
command = 'cargo test --workspace --test roll_call_model -- --exact rare_walks_through_an_exchange'
result = subprocess.run(command.split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
broken = [line for line in result.stdout.splitlines() if line.startswith('Broken: ')]
print(result.stdout)
if broken: print(f'DEFECT: {len(broken)} walks break a promise:', *sorted(set(broken))); sys.exit(1)
if '1 passed' not in result.stdout: print('SETUP FAILED'); sys.exit(2)
print('ok: every walk keeps every promise')
