# Torture blamed the product for three things that were right

Date: 2027-01-08. Status: fixed. Each showed once in about a hundred runs.

**An agent "ended by itself"** (seed 2860110800). Its reads were made to fail 0.1 s after its start, so it could not read its data directory, said so, and exited with 1. The packaged service tries again each second, but the rig has no service manager.
The agent could wait instead, but an operator who starts it on a dead drive is better served by the error. So the rig accepts just that message, and only if the host's last fault made its files fail. An agent that has once started never gives it.

**A recovery "came late"** (seed 886655900). A disk had been written off in the round before. Its guests each waited 20 s for an answer that could not come, and only then did their operator delete it and make the next.
The round in between was short, so the proof for the new disk began 25 s after the last fault. Guests now hang up once their disk has been written off. Waiting for them before the next round would have made each run a minute longer.

**A move "did not exist"** (seed 981281124). Its source was gone for good and the registry had started cold, so a roll call rightly forgot it. The rig accepted that only if it had not seen the move since the loss. But it had seen it in the 0.2 s between
the empty host's start and the roll call. It now asks that the move was there before the loss, and that the loss was in the same round.
