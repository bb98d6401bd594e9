# A full etcd froze the guest of a move

**Found by** independent testing of faults of hosts.

**How it showed.** A handoff began while etcd was at its quota. Neither end could win the epoch, so the guest hung until etcd was repaired.

**Cause.** The source tested the registry with a read, which a full etcd answers.

**Fix.** That look-up now has `to_change`, for which the controller asks etcd for its alarms. An older controller ignores it. An etcd that fills in the moment between the check and the commit still stops the guest, as any loss of the registry then does.

**Test.** `a_full_etcd_fails_the_check_before_a_handoff_and_no_other_look_up`, and the story `moves/full_etcd_freezes_the_guest_of_a_move.py`.

**Cost.** The look-up has a new field, and the controller makes one more request of etcd before each handoff.
