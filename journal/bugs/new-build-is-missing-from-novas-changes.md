# A new build was missing from Nova's changes

Date: 2027-01-10. Found by: a model, running the scenarios of OpenStack in another order. Status: fixed.

## How it showed

A host was called safe to power off while a server's build could still be sent on to it. The scenario for that passed when it ran first, and failed after any other.

## Cause

The bridge lists all servers only until it has seen one, and from then on asks for changes. Those lacked a new server whose first host had yet to begin its build, presumably because Nova gives it no time of an update until then.

## Fix

Each listing also asks for the servers that are being built.

## Test

`Arrivals.test_a_host_must_stay_on_while_a_failed_build_could_be_sent_on_to_it` in `lab/openstack/tests/scenarios.py`, when it runs after another scenario.

## Cost

One more request in each listing.
