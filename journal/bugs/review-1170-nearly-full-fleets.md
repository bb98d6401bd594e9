# Nearly full fleets, and wrong figures of space

Date: 2027-01-08. Findings: reviews 1170 to 1174. Status: fixed. Found by runs of generated fleets, and by reading.

| review | cause | fix | test |
| --- | --- | --- | --- |
| 1170 | A draining host never waited again, and no disk left a host that was not out. | Both are [last resorts](../rollout-plans.md#last-resorts) now. | `hosts_that_need_each_others_room_take_turns` and the two after it |
| 1171 | An evacuation spread its disks in the order of their guests' load. | If that leaves one without a place, the queued moves are packed, the largest first. | `disks_that_fit_only_if_they_are_packed_all_get_a_place` |
| 1172 | Only `evacuate` checked for room. | `evacuation start` shares that check. | its story |
| 1173 | Only the record knew a disk's provisioning. | Each copy notes it, and reports it. To infer it from a full image would have made full thin disks thick. | its story |
| 1174 | A new standby was counted at its disk's size. | Owners report what they have sent to each standby. An evacuation's `bytes_seeded` is still the data that its standbys hold, because the owner may change after the seeding. | its story |

The ledger also counted 16 MiB for a large disk's logs, and a standby's two segments take 32. It now counts those.
