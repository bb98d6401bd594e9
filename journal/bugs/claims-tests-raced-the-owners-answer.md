# Two tests of claims raced the answer of the recorded owner

Date: 2027-01-06. Status: fixed, in the tests. Found by repeating them on a busy machine, in session 3.

`a_claim_that_an_operator_rejects_leaves_its_copy_kept` and `a_claim_without_proof_takes_the_disk_only_on_an_operators_word` each failed about once in 40 runs. They forced a start as soon as the disk waited for one.
The claim alone begins that wait, so the recorded owner had sometimes not answered yet. A forced start on its copy was then rightly refused, with "ash has offered no copy that can serve".

Both now wait until the two copies are listed as candidates, as an operator would read them there. They assert the same as before.

The second test still hung about once in 150 runs. The tests' controllers are tasks, and one that had been killed answered for a moment longer. An agent that was rolled back at that moment
fetched its orders once more, and so learnt that its copy was stale. `kill_controller` now returns only once the server has closed its socket.
