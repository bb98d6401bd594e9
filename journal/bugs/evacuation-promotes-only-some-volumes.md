# Nova's evacuation promoted only some of a server's volumes

Date: 2027-01-09. Status: fixed. Found by an audit of the documents.

Cinder connects one volume at a time, so one was promoted before another was found to have no standby.

The driver now checks all of the server's volumes before it promotes one. A standby that fails between two promotions still leaves only the first promoted, which loses nothing.

The test is the story `openstack/evacuation_promotes_only_some_volumes.py`.

## Cost

The driver looks at all of a server's volumes before a promotion, and promotes none if one cannot be.
