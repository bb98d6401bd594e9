# The baseline

Date: 2027-01-04. Status: in force.

Later versions are measured against commit

    5b6003e2a67faa8be43cfca749faf57cc75d7a3b

It is the first at which a live disk moves end to end and the acceptance tests exist. Crash recovery, standbys and TLS were
already in it, since they shaped the data path. It had had no work on speed: it copies through the page cache, allocates a buffer
for each frame, and receives and writes on one thread.

    git worktree add ../baseline 5b6003e && (cd ../baseline && cargo build --release)
    target/release/tidewater-bench evacuate lab/workloads/crowded.json --repeat 3 --only tidewater \
        --binary old=../baseline/target/release/tidewater --binary new=target/release/tidewater
