# A controller's fast clock locked the guests of new disks out

**How it showed.** Torture's guests were refused after a clock's jump. A deletion or a cold start under a clock that was 20 minutes ahead had new disks refuse every certificate for 20 minutes,
even the new one that the refusal asked for. Torture was first taught to issue that one by a fast clock too, which only hid the defect.

**Cause.** [The time at which a name was freed](../reused-names.md) came from a controller's clock alone.

**Fix.** `tls issue --disk-id` writes the disk's id into a guest's certificate, which then opens that disk alone, whatever its date. The refusal advises that. No comparison of dates can do it,
because the twin of a new certificate under a fast controller is a former tenant's under a right one.

| also tried or considered | why not |
| --- | --- |
| An order carries its caller's time, and no name counts as freed after that. | It was built, and broken within five minutes. One slow clock on the ordering machine let a former tenant's unused certificate read the new disk. |
| Lower the time only if a host's clock agrees with the caller's. | Two slow clocks would leak, and a fleet's clocks share their source. |
| Count a cold start only if a host shows that the registry went back. | A silent host leaves that unknown, and the disk's id cannot wait for it. |

**Test.** The cases `ahead` and `still` of `old_certificate_opens_a_namesake.py`. Its cases `behind` guard against the first option. Torture follows the refusal's advice once, with no false clock.

**Cost.** An ordinary certificate is still refused for up to an hour after such a clock, until an operator gives the id.
