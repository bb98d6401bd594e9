"""What `compute_driver = tidewater.Driver` names."""

from tidewater_openstack.compute import Driver

__all__ = ["Driver"]
