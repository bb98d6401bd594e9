# Rare failures of the whole suite

Date: 2027-01-08. Status: a record. This goes on from [races-in-tests](races-in-tests.md) and [dawdling](dawdling.md).
