"""Tidewater under OpenStack. `volume` is Cinder's driver, `compute` is Nova's, and `bridge` drains hosts."""

# The `driver_volume_type` by which the two drivers know each other.
PROTOCOL = "tidewater"
