# Sizes such as 1.92T were refused

**Found by** independent testing of the promises.

**How it showed.** `disk create --size 1.92T` was bad usage.

**Cause.** The parser demanded a whole number of bytes.

**Fix.** From `M` upwards, such a size is rounded up to 4 KiB.

**Test.** `sizes_are_powers_of_two`, and the story `moves/sizes_with_a_decimal_fraction_are_refused.py`.

**Cost.** Nothing.
