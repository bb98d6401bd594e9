# Torture runs rollouts

Date: 2027-01-08.

## The problem

A rollout's limits were tested only by scripted scenarios. In the torture rig's usual mix no host could ever be handed out: guests connect to every host, rivals never end their runs, and each disk is moved several times a second.

## The options

- **Add rollouts to the usual mix.** That would have changed the workload of every existing run.
- **A rig of its own.** It would have lacked the checks of every write, owner and standby.
- **A mix of its own,** with the same guests, storms and checks. This was chosen. Guests leave a host about 2 s after it goes out, so that the rollout has to wait for them, and operators act in one step of 25.

A host counts as down from the exit of `rollout take` to the start of `rollout done`, so the limits are checked without the product's own account. The reboot is not recorded as a fault. A guest on another host that it disturbs thus fails the run.
Two excuses were added, and apply only to a history with a rollout or a rebalancing: those may withdraw a move that no operator has started, and a kept standby raises no alert until it has caught up.

## What failed

- The first run took two of etcd's three members down. The rig had given each host its member's address once, and a power cut replaces the namespace. So the product could not know of the members, and the run showed that the check works.
- The second never completed, because the reader of a standby kept an idle connection to the last host. `blocked_by` said just that.

Neither was the product's fault. The defects in [bugs/](bugs) from review 1060 on were found by reading.

## What long runs found

Five short runs passed. Three clusters then ran for 8 minutes with seed 3006408323: 637 faults, 56 patches, 12 completed rollouts and 2 million writes. No limit was broken and no write was lost, but the last rollout of each cluster did not complete.

- In two, a fault had interrupted `disk create`. A roll call then left the disk "at epoch 1" although its copy's directory was gone, so it has `copy_missing` for good. The rollout waits for it, and says so. That is review 1110.
- In the third, the rollout's intent for one disk failed again and again with no fault in force, because its destination was "no longer to be filled". That was [review 1112](bugs/review-1112-rollout-after-the-clock-goes-back.md), which is fixed.

With those mended, a run with the same seed found [review 1116](bugs/review-1116-held-up-host-keeps-its-excuses.md). After that fix, one cluster with etcd passed 8 minutes with that seed (225 faults, 7 rollouts), and one with the embedded registry passed 4 minutes with seed 4178237561 (129 faults, 5 rollouts).

## A second reading of the excuses

Both were too wide. Neither had a beginning, so each also covered the time before its rollout. The first also let an operator's evacuation be "cancelled" by nobody, and let a move be replaced after it had begun. Those are breaches again.
A rebalancing still has no end in the history, and a kept standby's missing alert is still excused while its owner is down.

One excuse was added. No host is patched during a proof of recovery, so a kept standby on a host that is ready or down cannot get in sync. It must be less than a second behind instead.
A further reading found that this also covered async standbys and those with no recovery point, which need no excuse. It now holds only for a sync standby that is `behind`.

## What it leaves out

Controllers have machines of their own, and there is no `--exec`, libvirt, failed patch, or storage that fails or goes back.

## Soaks

Two rollouts in three now soak their canaries for 4 s, while the controllers' clocks jump. No further host may be taken until that long after `rollout done` was started for the canaries.
Any fault of the control plane used to excuse any failed host. The fault must now be recent, be of that host's machine or of the network, and fit the error that is shown.
