# A controller's fast clock locked the guests of new disks out

**How it showed.** Torture's guests were refused after a clock's jump. A deletion or a cold start under a clock that was 20 minutes ahead had new disks refuse every certificate for 20 minutes,
even the new one that the refusal asked for. Torture was first taught to issue that one by a fast clock too, which only hid the defect.

**Cause.** [The time at which a name was freed](../reused-names.md) came from a controller's clock alone.

**Fix.** A change carries the time at which its caller sent it, and no name counts as freed later than the order that takes it. That caller usually is the issuer's machine, so the two times are of one clock.
If it is the caller that is behind, the certificates that have opened a deleted or forgotten disk still raise the time. A caller that is over an hour behind is ignored, since agents report no older certificates.

| also considered | why not |
| --- | --- |
| Use the controller's present time. | A clock that has gone back would admit a former tenant, and one that is still ahead would lock guests out. |
| Use the median of the hosts' clocks. | It is unknown just after a cold start, and a fleet's clocks share their source. |
| Count a cold start only if a host shows that the registry went back. | A silent host leaves that unknown, and the disk's id cannot wait for it. |

**Test.** The cases `ahead`, `still` and `behind` of `old_certificate_opens_a_namesake.py`. Torture now renews a certificate by the true time, and once.

**Cost.** A certificate that has never been used opens the next disk of its name if it is dated after that disk's order, where before it had to be dated after the deletion.
Both take a wrong clock on an operator's machine. A program that calls the API without the header is treated as before.
