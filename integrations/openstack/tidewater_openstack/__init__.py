"""Tidewater under OpenStack. `volume` is Cinder's driver, and `compute` is Nova's."""

# The `driver_volume_type` by which the two drivers know each other.
PROTOCOL = "tidewater"
