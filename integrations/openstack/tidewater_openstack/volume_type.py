"""Reads what a volume's type asks of Tidewater."""

from dataclasses import dataclass

STANDBY = "tidewater:standby"
LIMITS = {"total_iops_sec": "iops", "total_bytes_sec": "bytes_per_second"}


@dataclass(frozen=True)
class Settings:
    """`standby` is `sync`, `async` or None, and `limits` is the body of a request to set the limits."""

    standby: str | None
    limits: dict[str, int]


def parse(extra_specs: dict[str, str], qos_specs: dict[str, str]) -> Settings:
    """Raises ValueError for anything that Tidewater would not enforce, so that nobody relies on it."""
    for key in extra_specs:
        if key.strip().lower().startswith("tidewater:") and key != STANDBY:
            raise ValueError(f"Tidewater knows no property {key!r}. Its only one is {STANDBY}")
    if "thick" in extra_specs.get("provisioning:type", "").lower():
        raise ValueError("Tidewater's volumes are thin, so provisioning:type cannot be thick")
    standby = extra_specs.get(STANDBY, "none").strip().lower()
    if standby not in ("sync", "async", "none"):
        raise ValueError(f"{STANDBY} must be sync, async or none, and not {standby!r}")
    # A limit of 0 is lifted, in Tidewater as in libvirt.
    limits = dict.fromkeys(LIMITS.values(), 0)
    for key, value in qos_specs.items():
        if key not in LIMITS:
            raise ValueError(f"Tidewater cannot limit {key}. Use {' or '.join(LIMITS)}")
        if not value.strip().isdecimal():
            raise ValueError(f"{key} must be a whole number, and not {value!r}")
        limits[LIMITS[key]] = int(value)
    return Settings(None if standby == "none" else standby, limits)
