# A host's text could control an operator's terminal

Date: 2027-01-09. Status: fixed. Found by independent testing of security.

Escape sequences and line breaks in a host's rack, and in a drive's problem, came out raw in `host list` and `alerts`. Only the lengths of a few fields were checked.

The gate now replaces such characters with spaces in the JSON of everything that agents, libvirt services, patchers and the bridge send, except a domain's XML. Cleaning where the command line prints was not chosen, because that cannot tell a host's line break from its own, and leaves the logs out. An error of several lines is now shown as one.

The tests are in `http/plain_text.rs`, and the story is `security/hosts_text_controls_the_operators_terminal.py`.

## Cost

The gate passes over the text of each report, and an error of several lines is shown as one.
