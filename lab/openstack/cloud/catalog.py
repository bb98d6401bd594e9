"""Tells a new Keystone of the other services, and of the user as which they call each other."""

import openstack
from keystoneauth1 import identity, session

ENDPOINTS = {
    ("placement", "placement"): "8778",
    ("glance", "image"): "9292",
    ("neutron", "network"): "9696",
    ("nova", "compute"): "8774/v2.1",
    ("cinder", "block-storage"): "8776/v3",
    ("cinderv3", "volumev3"): "8776/v3",
}


def administrator() -> session.Session:
    password = identity.V3Password(
        "http://control:5000/v3",
        username="admin",
        password="lab",
        project_name="admin",
        user_domain_id="default",
        project_domain_id="default",
    )
    return session.Session(password, connect_retries=8, timeout=300)


def fill() -> None:
    keystone = openstack.connection.Connection(session=administrator()).identity
    project = keystone.create_project(name="service", domain_id="default")
    user = keystone.create_user(name="service", password="lab", domain_id="default")
    for role in "admin", "service":
        keystone.assign_project_role_to_user(project, user, keystone.find_role(role))
    for (name, kind), place in ENDPOINTS.items():
        service = keystone.create_service(name=name, type=kind)
        url = f"http://control:{place}"
        keystone.create_endpoint(service_id=service.id, interface="public", region_id="RegionOne", url=url)


if __name__ == "__main__":
    fill()
