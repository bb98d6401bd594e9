# Rare failures of the whole suite

Date: 2027-01-08. Status: a record. This goes on from [races-in-tests](races-in-tests.md) and [dawdling](dawdling.md).

## The problem

About four whole runs in ten failed, each in one test of 2,900, and never in the same one. A run takes over twenty minutes, so whole runs find about one cause an hour.

| option | verdict |
| --- | --- |
| Retry failed tests, or fix torture's seeds | Rejected. Several of the causes turned out to be defects of the product. |
| Run torture alone, many clusters at once | It found the most, in some 500 runs with those of the other rigs. |
| Check endings after every round, and make runs short | A run looks at its start and its end only once, and most of torture's failures were there. |
| Run the ordinary tests on a machine with ten times their usual load | Two passes of the acceptance and API tests showed two races, one of them [a defect](bugs/a-trim-skipped-unwritten-blocks.md). |
| Run torture at that load | Mostly noise above a load of 400, where the rig's own devices starve for longer than a recovery may take. |
| Run the suite in a root with an empty environment | It showed that the download of OpenStack did not trust the system's certificates. |

The causes have their own files in `bugs/`, and [narrower-excuses](narrower-excuses.md) has a second reader's verdict on each test that was changed.

## What is left

- A sync standby that stalls for 0.7 s is rightly given up. A test that fails its owner in just that moment is refused its promotion.
- A stall of the shared drive for 3 s makes a move with `--give-up 3s` fail early. That happened once, at a load of 530.
- New causes were still turning up at the end, though more slowly. The chance that a whole run fails has not been measured again.
- The story `moves/evacuation_waits_for_a_slow_destination.py proxy` is listed as fixed, but missed its limit of 1.33 in both runs on a busy machine, with 1.45. [Its cause](bugs/each-move-finds-a-slow-destination-anew.md) was found later.
